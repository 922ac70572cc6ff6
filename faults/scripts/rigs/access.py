"""For the scripts on keys, limits and the request log: the cluster of `base`, in which a node may have a wrong clock
(that needs libfaketime).
"""

import os
import subprocess
import sys

from rigs.base import E, Skewed, request, untested

CONTROL, ADMIN = bool(E("CONTROL")), "cd" * 32


def tid(t):
    return "%032x" % t


class Teams(Skewed):
    def __init__(s, clocks=None, latency="0-1", fail=0, **more):
        super().__init__(clocks, latency=latency, fail=fail, **more)

    def op(s, method, path, body=None, **k):
        return s.must(method, "/v1/admin" + path, ADMIN, body, **k)

    def make(s, name):
        return s.op("POST", "/teams", {"name": name}, headers={"Idempotency-Key": os.urandom(8).hex()})["api_key"]

    def key(s, team, scope):
        return s.op("POST", f"/teams/{team}/keys", {"scope": scope})

    def across(s, teams="*", node=None, **more):
        return s.op("POST", "/keys", {"name": "incident", "teams": teams, **more}, node=node)

    def limit(s, team, node=None, **limits):
        return s.op("PUT", f"/teams/{team}/limits", limits, node=node)

    def save(s, key, spans, **k):
        return s.must("POST", "/v1/traces", key, request(spans), **k)

    def find(s, key, node=None, **body):
        return s.must("POST", "/v1/search", key, body, node=node)

    def status(s, team):
        return s.op("GET", "/status")["teams"][team]

    def log_on(s, **k):
        key = s.make("ops")
        s.op("PUT", "/log", {"team": "ops"}, **k)
        return key

    def cli(s, key, *args, nodes=None, **k):
        env = {
            **s.env,
            "TIDEWRACK_API_KEY": key,
            "TMPDIR": s.dir,
            "TIDEWRACK_URL": ",".join(f"http://127.0.0.1:{s.ports[i]}" for i in nodes or range(len(s.ports))),
        }
        return subprocess.run(
            [s.bin, *map(str, args)], env=env, capture_output=True, text=True, **{"timeout": 100, **k}, check=False
        )


def own_network():
    """Runs the script again in a network namespace of its own. It needs root and nft."""
    if not E("ACCESS_INSIDE"):
        os.execvpe(
            "unshare",
            ["unshare", "-n", sys.executable, *sys.argv],
            {**os.environ, "ACCESS_INSIDE": os.readlink("/proc/self/ns/net")},
        )
    if E("ACCESS_INSIDE") == os.readlink("/proc/self/ns/net"):
        untested("the script has no network of its own")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
