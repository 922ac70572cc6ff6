"""For the scripts on `accept-loss` and the lost and found: nodes that are started, stopped and lost one by one."""

import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import time

from rigs.base import NODE, NOW, PORT, Cluster, E, call, request, span, untested, wait

CONTROL, ADMIN, SECOND = bool(E("CONTROL")), "cd" * 32, 10**9
VOTING, HOLDING = ["--roles", "ledger"], ["--roles", "ingest,search,compact"]


def version(n, text, end=1, start=None, trace=None):
    """Span n of trace n. It lasts `end` microseconds."""
    start = NOW + n if start is None else start
    return span(trace or n, n, {"text": text}, start=start, end=start + 1000 * end)


class Site(Cluster):
    """n nodes, of which the first `seeds` found the cluster. own(i) gives node i's own flags."""

    def __init__(s, n=3, seeds=3, own=lambda i: (), flags=(), latency="1-5", fail=0, **more):
        super().__init__(flags=flags, latency=latency, fail=fail, **more)
        s.ports, s.store, s.own, s.seeds, s.run = [PORT + 2 * i for i in range(n)], PORT + 40, own, seeds, {}
        s.bucket = f"http://127.0.0.1:{s.store}/b"
        if E("TIDEWRACK_LOG"):
            s.env["TIDEWRACK_LOG"] = E("TIDEWRACK_LOG")

    def __enter__(s):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        s.start_store()
        s.start(*range(len(s.ports)))
        if not s.ready(60):
            s.__exit__()
            untested("the cluster did not start")
        return s

    def __exit__(s, *a):
        if E("KEEP_LOGS"):
            os.makedirs(E("KEEP_LOGS"), exist_ok=True)
            [shutil.copy(f, E("KEEP_LOGS")) for f in glob.glob(s.dir + "/*.log")]
        super().__exit__(*a)

    def folder(s, i):
        return f"{s.dir}/n{i}"

    def start(s, *nodes):
        for i in nodes:
            s.run[i] = s.spawn(
                f"node{i}",
                NODE,
                "node",
                "--data-dir",
                s.folder(i),
                "--store-url",
                s.bucket,
                "--port",
                s.ports[i],
                "--peer-port",
                s.ports[i] + 1,
                "--seeds",
                ",".join(f"127.0.0.1:{p + 1}" for p in s.ports[: s.seeds]),
                "--cores",
                E("CORES", 2),
                *s.flags,
                *s.own(i),
            )
            s.nodes.append(s.run[i])

    def send(s, sig, *nodes):
        [s.run[i].send_signal(sig) for i in nodes]

    def kill(s, *nodes, sig=signal.SIGKILL):
        nodes = [i for i in nodes if i in s.run]
        s.send(sig, *nodes)
        [s.run.pop(i).wait() for i in nodes]

    def stop(s, *nodes):
        s.kill(*nodes, sig=signal.SIGTERM)

    def wipe(s, *nodes):
        [shutil.rmtree(s.folder(i), ignore_errors=True) for i in nodes]

    def ready(s, secs=40, nodes=None):
        return wait(
            lambda: all(call(s.ports[i], "GET", "/readyz", "", timeout=5)[0] == 200 for i in nodes or list(s.run)), secs
        )

    def port(s):
        s.turn += 1
        up = sorted(s.run) or [0]
        return s.ports[up[s.turn % len(up)]]

    def save(s, key, spans, **k):
        return s.must("POST", "/v1/traces", key, request(spans), **k)

    def flushed(s):
        s.must("POST", "/v1/admin/flush", ADMIN, {})

    def cli(s, *args, key="", timeout=170):
        env = {
            **s.env,
            "TMPDIR": s.dir,
            "TIDEWRACK_URL": f"http://127.0.0.1:{s.ports[min(s.run, default=0)]}",
            **({"TIDEWRACK_API_KEY": key} if key else {}),
        }
        try:
            r = subprocess.run(
                [s.bin, *map(str, args)],
                env=env,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=timeout,
                check=False,
            )
        except subprocess.TimeoutExpired as e:
            return "timeout", (e.stdout or b"").decode()
        return r.returncode, r.stdout.strip()

    def accept_loss(s, *args):
        wait(lambda: all(isinstance(call(s.ports[i], "GET", "/readyz", "", timeout=5)[0], int) for i in s.run), 20)
        time.sleep(3)
        code, said = s.cli("accept-loss", "--yes", *args)
        if code:
            untested(f"accept-loss failed: {said[-400:]}")
        return said

    def texts(s, key, secs=30, **more):
        """{span number: text}, or the status and the reply if there is no answer."""
        out, body = {}, {"fields": ["text"], "order": "oldest", "limit": 1000, **more}
        while True:
            st, r, _ = s.ask("POST", "/v1/search", key, body, secs=secs)
            if st != 200:
                return st, r
            for h in r["hits"]:
                n, text = int(h["span_id"], 16), (h["fields"].get("text") or [None])[0]
                out[n] = text if n not in out else f"TWICE {out[n]} {text}"
            if not r.get("next_cursor"):
                return out
            body["cursor"] = r["next_cursor"]

    def listed(s, team):
        """The listed spans, and the unreadable objects."""
        spans, raw, cursor = [], [], ""
        while True:
            r = s.must("GET", f"/v1/admin/teams/{team}/lost-and-found{cursor}", ADMIN)
            spans += r["spans"]
            raw += r["unreadable"]
            if not r.get("next_cursor"):
                return spans, raw
            cursor = "?cursor=" + r["next_cursor"]

    def shown(s, team, listed):
        """The content of a listed span, as JSON text."""
        return json.dumps(
            s.must("GET", f"/v1/admin/teams/{team}/lost-and-found?version={listed['version']}", ADMIN)["spans"][0][
                "otlp"
            ]
        )

    def metric(s, i, name):
        body = call(s.ports[i], "GET", "/metrics", "")[1] or b""
        return sum(float(l.split()[-1]) for l in body.decode().splitlines() if l.startswith("tidewrack_" + name))

    def rot(s, i, marker):
        """Changes one bit in a stopped node's journal, where it has these bytes. Returns how many places it changed."""
        changed = 0
        for path in glob.glob(s.folder(i) + "/**", recursive=True):
            if (
                os.path.isfile(path)
                and "/ledger/" not in path
                and "/cache" not in path
                and (at := open(path, "rb").read().find(marker)) >= 0
            ):
                with open(path, "r+b") as f:
                    f.seek(at)
                    f.write(bytes([marker[0] ^ 1]))
                    changed += 1
        return changed
