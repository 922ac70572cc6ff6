"""Promised (docs/recovery.md, Moving unsealed spans): `export --unsealed` "moves every span that only the old nodes
hold, whenever it started". docs/failures.md: while the bucket is down or deleted, writes go on until they fill two
thirds of the disk.

Does: one node of 1 GiB with default settings. The bucket is down, and a team saves 1.8 GB (MB=...) in spans of 12
KB. Each (or with EVERY=100 one in a hundred) has started up to an hour before it is sent, as in a backfill or a
long run. The bucket comes back empty, and the manual's rescue is run for up to 90 s (SECS=...). CONTROL=1: all
spans start as they are sent.

Goes wrong: the rescue reads in order of start time, so each page and each chunk rebuilds every tail. It crawls, and
writes nothing until the end. The verdict goes by time, so it depends on the machine.
"""

import random
import shutil
import subprocess
import threading
import time

from rigs.backups import BIN, ENV, Lab, Nodes, Store
from rigs.base import CONTROL, E, call, now, prose, span, verdict

with Lab() as lab:
    store = Store(lab)
    c = Nodes(lab, store.url + "/b", int(E("NODES", 1)))
    key = c.team("a")
    c.flush()
    store.faults(outage=True)
    n, text = 0, prose(3_000_000)
    while n * 12000 < int(E("MB", 1800)) * 10**6:
        spans = []
        for _ in range(200):
            n += 1
            at, early = (
                random.randrange(len(text) - 12000),
                0 if CONTROL or n % int(E("EVERY", 1)) else random.randrange(3600 * 10**9),
            )
            spans.append(
                span(n // 10 + 1, n, {"text": text[at : at + 12000]}, start=time.time_ns() - early, end=time.time_ns())
            )
        c.put(key, spans)
    shutil.rmtree(store.dir + "/b")
    store.faults(outage=False)
    time.sleep(5)
    began = now()
    cpu = lambda: sum(sum(map(int, open(f"/proc/{p.pid}/stat").read().split()[13:15])) for p in c.procs) / 100
    before = cpu()
    export = subprocess.Popen(
        [BIN, "export", "--unsealed", "--url", c.url, "--key", key],
        env={**ENV, "TMPDIR": lab.dir},
        stdout=subprocess.PIPE,
    )
    lab.procs.append(export)
    timer = threading.Timer(int(E("SECS", 90)), export.kill)
    timer.daemon = True
    timer.start()
    got, rest = 0, b""
    while part := export.stdout.read(1 << 20):
        part = rest + part
        got += part.count(b'"spanId"')
        rest = part[-7:]
    rebuilt = sum(
        int(l.split()[1])
        for p in c.ports
        for l in call(p, "GET", "/metrics", "")[1].decode().splitlines()
        if l.startswith("tidewrack_tail_replays_total")
    )
    broken = [l for i in range(len(c.ports)) for l in open(f"{c.dir}/node{i}.log") if "breaking off" in l]
    print(*broken)
    verdict(
        got != n,
        f"export ended with {export.wait()} after {now() - began:.0f} s, and wrote {got} of {n} spans; the nodes took {cpu() - before:.0f} s of CPU, rebuilt tails {rebuilt} times, and broke off {len(broken)} replies",
    )
