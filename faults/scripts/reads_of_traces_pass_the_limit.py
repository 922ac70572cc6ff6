"""Promised (docs/teams.md, Limits): over any minute the cluster admits at most 120% of `search_cpu_ms_per_s` plus one
request, and reads of traces count too. A team may use 10 ms a second. It reads a trace of 13 MB on 48 connections
at once. The status tells their CPU time.

What goes wrong: each pays an advance of 0, and only searches are checked again at their end. All are answered. The
team is then refused for minutes.

CONTROL=1 reads one after another.
"""

import collections
import time

from rigs.access import CONTROL, Teams, tid
from rigs.base import call, now, prose, span, threads, untested, verdict

with Teams() as c:
    key = c.make("acme")
    for j in range(6):
        c.save(key, [span(1, j * 1000 + i, {"t": prose(300)}) for i in range(1, 1000)])
    c.flush()
    got = collections.Counter()

    def read(_):
        got[call(c.port(), "GET", "/v1/traces/" + tid(1), key, headers={"X-Raw": "1"})[0]] += 1

    def cpu():
        time.sleep(1)
        return c.status("acme")["search_cpu_ms"]

    before = cpu()
    read(0)
    one = cpu() - before
    got.clear()
    if one < 30:
        untested(f"one read took only {one} ms")
    c.limit("acme", search_cpu_ms_per_s=10)
    before, began = cpu(), now()
    [read(i) for i in range(48)] if CONTROL else threads(48, read)
    took, used = now() - began, cpu() - before
    if took > 60:
        untested("the reads took over a minute")
    used = min(used, got[200] * 2 * one)  # Only those that were answered count.
verdict(
    used > 720 + 2 * one,
    f"{dict(got)} in {took:.1f} s took {used} ms of CPU; a minute allows 720 and one read of {one}",
)
