"""For the scripts on what happens around the nodes: the cluster of `members`, with a proxy for the store and a plain
TCP balancer.
"""

import glob
import os
import subprocess
import time
import urllib.parse

from rigs.base import call, now, request, span, untested
from rigs.members import Site


class Place(Site):
    def ask(s, method, path, key, body=None, via=None, secs=30, headers=None):
        """Retries 429s, 503s and broken connections for so long."""
        end = now() + secs
        while True:
            r = call(s.port() if via is None else s.api(via), method, path, key, body, headers, timeout=30)
            if (isinstance(r[0], int) and r[0] not in (429, 503)) or now() > end:
                return r
            time.sleep(0.3)

    def must(s, *a, **k):
        st, r, _ = s.ask(*a, **k)
        if st != 200:
            untested(f"{a[0]} {a[1]} got {st} {r}")
        return r

    def save(s, key, numbers, text="hello", **k):
        return s.must("POST", "/v1/traces", key, request([span(n, n, {"text": text}) for n in numbers]), **k)

    def ids(s, key, q="", **k):
        """The ids of the spans that match, or else the refusal."""
        st, r, _ = s.ask("POST", "/v1/search", key, {"q": q, "limit": 10000, "snippets": False}, **k)
        return {int(hit["span_id"], 16) for hit in r["hits"]} if st == 200 else (st, r)

    def objects(s, bucket="b"):
        """Each object's file, by its key."""
        return {urllib.parse.unquote(os.path.basename(f)): f for f in glob.glob(f"{s.dir}/store/{bucket}/*")}

    def run(s, *args, timeout=90):
        r = subprocess.run(
            [s.bin, *map(str, args)], env=s.env, capture_output=True, text=True, timeout=timeout, check=False
        )
        return r.returncode, (r.stdout + r.stderr).strip()
