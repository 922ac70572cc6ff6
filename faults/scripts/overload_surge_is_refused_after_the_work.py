"""Promise 5: "Overload is refused, not absorbed." docs/overload.md: a request is refused "usually at once", and the
goal is to answer 90% of capacity.

Six nodes have one core each. One team sends top-20 searches of 40 CPU-ms, at five times what the cluster answers to
12 clients, for 15 s. None is sent again. The first 3 s are left out. The control sends half of capacity.

It fails if the nodes answer under 75% of their capacity, or if over a tenth as many searches as are answered are
refused only after 1.5 s.
"""

from rigs.base import E, untested, verdict
from rigs.overload import Site, burst, incident, pct, watch

with Site(6) as c:
    make, capacity = incident(c, 1)
    rate = capacity * (0.5 if E("CONTROL") else float(E("TIMES", 5)))
    print("capacity", capacity)
    w = watch(c, "search_places")
    out = burst(c.ports, [(i / rate, make()) for i in range(int(15 * rate))], retry=False, warm=1500)
    w.set()
tries = [o[2][0] for o in out if 3 <= o[2][0][1] < 15]
refused = [t[2] for t in tries if t[0] != 200]
ok = [t for t in tries if t[0] == 200]
if len(tries) < 0.8 * 12 * rate:
    untested(f"the client sent only {len(tries) / 12:.0f} of {rate:.0f} a second")
share, late = len(ok) / 12 / min(capacity, rate), sum(t > 1.5 for t in refused)
verdict(
    share < 0.75 or late > len(ok) / 10,
    f"of {len(tries) / 12:.0f} searches a second, {len(ok) / 12:.0f} were answered, {share:.0%} of what was possible; {late} were refused after over 1.5 s, "
    f"beside {len(ok)} answers; refusals: median {pct(refused, 50) * 1e3:.0f} ms, p99 {pct(refused, 99) * 1e3:.0f}; longest queued_ms {max([t[3]['queued_ms'] for t in ok] or [0])}",
)
