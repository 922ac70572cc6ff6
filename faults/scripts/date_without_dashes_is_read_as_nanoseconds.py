"""Promised: a request that would be misread gets a 400, as a time of 10 to 16 digits does.

Does: counts a span of 2001 and one of today, from and before "20200101" and "2020". CONTROL=1 writes that date as
RFC 3339.

Goes wrong: both are read as nanoseconds since 1970, so the bound leaves all spans or none.
"""

from rigs.base import Cluster, E, request, span, verdict

with Cluster() as c:
    key = c.team("acme")
    assert c.put(key, request([span(1, 1, start=10**18), span(2, 2)]), 5)[0] == 200
    wrong = []
    for date in ["2020-01-01T00:00:00Z"] if E("CONTROL") else ["20200101", "2020"]:
        for bound in "start", "end":
            status, reply, _ = c.search(key, count=True, **{bound: date})
            if status != 400 and reply.get("total") != 1:
                wrong.append((bound, date, reply.get("total")))
    verdict(wrong, f"totals that are not 1: {wrong}")
