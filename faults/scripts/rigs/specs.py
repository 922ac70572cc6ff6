"""For the scripts about the `@call` fields: saves runs of an agent in an SDK's shape, and compares what is counted
with what happened.
"""

from rigs import base as rig
from rigs.base import kv, ld, untested

CONTROL, RUNS = rig.E("CONTROL") == "1", 20


def S(name, attrs, *inside, instant=False):
    """A span, and the spans inside it. `{run}` in a value stands for the run's number."""
    return name, attrs, inside, instant


def attribute(key, value, run):
    if isinstance(value, bool):
        return ld(9, ld(1, key) + ld(2, bytes([16, value])))
    return kv(key, value.replace("{run}", str(run)) if isinstance(value, str) else value)


def flatten(trace, tree):
    out = []

    def add(node, parent, depth):
        name, attrs, inside, instant = node
        sid = len(out) + 1
        start = rig.NOW - 10**11 + trace * 10**9 + sid * 10**6
        more = b"".join(attribute(k, v, trace) for k, v in attrs.items()) + (
            ld(4, parent.to_bytes(8, "big")) if parent else b""
        )
        out.append(rig.span(trace, sid, more, name, start, start + (0 if instant else 10**8 >> depth)))
        for child in inside:
            add(child, sid, depth + 1)

    add(tree, 0, 0)
    return out


def save(c, team, tree):
    key, spans = c.team(team), [s for run in range(1, RUNS + 1) for s in flatten(run, tree)]
    saved, found = c.put(key, rig.request(spans), 5), ask(c, key, limit=0, count=True)
    if saved[0] != 200 or found["total"] != len(spans):
        untested(f"the spans were not saved: {saved}")
    return key


def ask(c, key, **body):
    for _ in range(10):
        status, reply, _ = c.search(key, **body)
        if status == 200:
            return reply
        rig.time.sleep(0.5)
    untested(f"a search got {status} {reply}")


def counted(c, key):
    r = ask(c, key, limit=0, count_by=["@call.model", "@call.tool"], sum=["@call.input_tokens", "@call.output_tokens"])
    return {
        "calls": sum(v["count"] for v in r["counts"]["@call.model"]["values"]),
        "tools": sum(v["count"] for v in r["counts"]["@call.tool"]["values"] if v["value"] == "send_money"),
        "input": r["sums"]["@call.input_tokens"],
        "output": r["sums"]["@call.output_tokens"],
    }


def judge(cases, count=counted):
    """`cases` maps a name to one run's spans and what happened in that run. Each is counted before and after a flush."""
    with rig.Cluster(latency="0-1", fail=0) as c:
        keys = {name: save(c, name, tree) for name, (tree, _) in cases.items()}
        fresh = {name: count(c, key) for name, key in keys.items()}
        if c.flush()[0] != 200:
            untested("the flush failed")
        sealed, wrong = {name: count(c, key) for name, key in keys.items()}, []
    for name, (_, truth) in cases.items():
        print(f"{name}: fresh {fresh[name]}, sealed {sealed[name]}")
        for what, n in truth.items():
            wrong += [
                f"{name} {what} {got} for {n * RUNS}"
                for got in {fresh[name][what], sealed[name][what]}
                if got != n * RUNS
            ]
    rig.verdict(
        wrong, "; ".join(wrong) or f"{len(cases)} shapes of {RUNS} runs each were counted right, fresh and sealed"
    )
