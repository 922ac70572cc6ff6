"""Promised (docs/promises.md): "`accept-loss` destroys no span that a remaining node holds: it saves it, or lists it."
Clients send new spans, updates, later and earlier ends, resends, annotations and spans of a deleted trace, first with
the bucket and then without. Amid that load nodes are lost, and random records rot in the journals of the rest. After
`accept-loss`, what stands and what is listed are judged against the clients' record.

Each request has a span of its own, which shows whether it is left. No more requests may be gone than log records are.
Those of the last half second may be on no remaining node, so they are judged only if they are left.

SEED, ROUNDS: more cases. HOLDERS=4: so many holders apart from three voters. FAULT=mend: no node is lost, each rots in
other records, and all must stand without `accept-loss`. FAULT=any mixes the two. CONTROL=1: nothing rots.
"""

import collections
import glob
import itertools
import random
import re
import shutil
import threading
import time

from rigs.base import E, call, request, threads, untested, verdict, wait
from rigs.recovery import ADMIN, CONTROL, HOLDING, VOTING, Site, version

SEED, HOLDERS, DELETED, NOTED = int(E("SEED", 1)), int(E("HOLDERS", 0)), 1 << 60, 1 << 61
# Copies sort as the contract ranks them, since each span has one client. An annotation's key is its name.
Copy = collections.namedtuple("Copy", "end turn text")
Sent = collections.namedtuple("Sent", "own copies acknowledged")
dice, turns, known = random.Random(SEED), itertools.count(1000), collections.defaultdict(list)


def send(c, key, client, r):
    own, port = next(turns), r.choice(c.ports)
    if r.random() < 0.2:
        copies = {f"n{n}": Copy(1, own, f"t{own}x{n}") for n in (own, client * 100 + r.randrange(3))}
        notes = [{"trace_id": "%032x" % NOTED, "name": n, "value": it.text} for n, it in copies.items()]
        own, path, body = f"n{own}", "/v1/annotations", {"annotations": notes}
    else:
        copies = {own: Copy(1, own, f"t{own}x")}
        for n in r.sample(range(client * 100 + 1, client * 100 + 25), 3):
            new = Copy(max(1, max(known[n], default=[5])[0] + r.choice([-1, 0, 0, 1])), own, f"t{own}x{n}")
            copies[n] = r.choice(known[n])._replace(turn=own) if known[n] and r.random() < 0.2 else new
        spans = [version(n, it.text, it.end) for n, it in copies.items()]
        path, body = "/v1/traces", request([*spans, version(999, "deleted", trace=DELETED)])
    for n, it in copies.items():
        known[n].append(it)
    return Sent(own, copies, call(port, "POST", path, key, body, timeout=8)[0] == 200)


def load(c, key, each, stop=None):
    """Three clients send so many requests each. One that fails may still be saved, so its client ends there."""
    sent, seed = [], dice.random()

    def client(i):
        r = random.Random(seed + i)
        for _ in range(each):
            sent.append(last := send(c, key, i, r))
            if not last.acknowledged or (stop and stop.is_set()):
                return

    threads(3, client)
    return sent


def records(c, i):
    """{(stream, index): (file, an offset in its content)}"""
    found = {}
    for path in sorted(glob.glob(c.folder(i) + "/journal/*.log")):
        try:
            content = open(path, "rb").read()
        except FileNotFoundError:
            continue
        for m in re.finditer(rb"(?s)\xf7TW\xc1(.{16})(.{4})", content):
            found[m[1], int.from_bytes(m[2], "little")] = path, m.start() + 41
    return found


def flip(path, at):
    with open(path, "r+b") as f:
        f.seek(at)
        byte = f.read(1)[0]
        f.seek(at)
        f.write(bytes([byte ^ 1]))


def standing(c, key):
    got = c.texts(key, 90)
    if not isinstance(got, dict):
        verdict(True, f"after 90 s a search still gets {got}")
    notes = c.must("GET", "/v1/traces/%032x/annotations" % NOTED, key)["annotations"]
    return got | {note["name"]: note["value"] for note in notes}


def listed(c):
    """{key: [text]}, with question marks for what was in a lost record."""
    (entries, raw), out = c.listed("a"), collections.defaultdict(list)
    if raw:
        verdict(True, f"records are kept raw: {raw}")
    for entry in entries:
        if note := entry.get("annotation"):
            out[note["name"]].append(str(note["value"]))
        else:
            out[int(entry["span_id"], 16)] += re.findall(r'"(t\d+x\d*|\?+)"', c.shown("a", entry))[-1:]
    return out


def latest(n, text):
    return max((it for it in known[n] if it.text == text), default=Copy(0, 0, None))


def play(c, key, before):
    nodes = list(range(len(c.ports)))
    mends = E("FAULT") == "mend" or (E("FAULT") == "any" and dice.random() < 0.3)
    flushed = load(c, key, 6)
    c.flushed()
    sealed = {stream for i in nodes for stream, _ in records(c, i)}
    c.faults(outage=True)
    settled = load(c, key, 12)
    if not all(it.acknowledged for it in flushed + settled):
        untested("a request failed before the faults")
    time.sleep(0.5)
    held = [{at: place for at, place in records(c, i).items() if at[0] not in sealed} for i in nodes]
    left = dice.sample(nodes[3:], dice.choice([1, 1, 2])) if HOLDERS else [dice.choice(nodes)]
    left = nodes if mends else left + nodes[: dice.choice([0, 1, 3, 3]) if HOLDERS else 0]
    restarts, keeps_ledger, rots = dice.random() < 0.7, dice.random() < 0.6, dice.choice([1, 2, 3])
    stop, last = threading.Event(), []
    loader = threading.Thread(target=lambda: last.extend(load(c, key, 20, stop)))
    loader.start()
    time.sleep(0.3)
    c.kill(*(nodes if restarts else set(nodes) - set(left)))
    stop.set()
    loader.join()
    every = sorted(set().union(*held), key=lambda at: at[::-1])
    rotten = [] if CONTROL else dice.sample(every, rots * (3 if mends else 1))
    for at in rotten:
        having = [i for i in left if at in held[i]]
        for i in dice.sample(having, len(having) - mends):
            flip(*held[i].pop(at))
    gone = set(every).difference(*(held[i] for i in left))
    c.faults(outage=False)
    if restarts:
        if len(left) == 1 and not keeps_ledger:
            shutil.rmtree(c.folder(left[0]) + "/ledger", ignore_errors=True)
        c.start(*left)
    print(f"{left=} {restarts=} {keeps_ledger=}, rot in {[at[1] for at in rotten]}, {len(gone)} records gone")
    if not mends:
        print(c.accept_loss().splitlines()[-1])

    got, lists = standing(c, key), listed(c)
    wrong = [f"{n} stands as {text}, which was not sent" for n, text in got.items() if not latest(n, text).text]

    def stands(n, it):
        return latest(n, got.get(n)) >= it

    def is_listed(n, it):
        names = [n, "?" * len(n)] if isinstance(n, str) else [n]
        return any("?" in text or latest(n, text) >= it for name in names for text in lists.get(name, []))

    wrong += [f"{n} was {text}, and is {got.get(n)}" for n, text in before.items() if not stands(n, text)]
    absent = [it for it in settled + last if it.own not in got and it.own not in lists]
    if (count := sum(it in absent for it in settled)) > len(gone):
        wrong.append(f"{count} requests are gone with {len(gone)} records")
    for sent in flushed + settled + last:
        is_safe = mends or sent in flushed
        if sent.acknowledged and (is_safe or sent not in absent):
            for n, it in sent.copies.items():
                # A request's own span shares text only with the first span of its extent.
                must_stand = is_safe or (n == sent.own and sent in settled and not rotten)
                if not stands(n, it) and (must_stand or not is_listed(n, it)):
                    wrong.append(f"{n} was acknowledged as {it}; {got.get(n)} stands, and {lists.get(n)} is listed")
    if not wait(lambda: c.ask("POST", "/v1/admin/flush", ADMIN, {})[0] == 200, 60):
        wrong.append("no flush succeeds")
    elif standing(c, key) != got:
        wrong.append("a flush changed the answer")
    print(f"{len(got)} stand, {sum(map(len, lists.values()))} are listed, and {count} settled requests are gone")
    if wrong:
        verdict(True, f"{len(wrong)} differences, such as {wrong[:5]}")
    return {n: latest(n, text) for n, text in got.items()}


roles = (lambda i: VOTING if i < 3 else HOLDING) if HOLDERS else (lambda i: ())
with Site(3 + HOLDERS, own=roles, flags=["--replicas", 3, "--ledger-groups", 1]) as c:
    time.sleep(3 if HOLDERS else 0)
    key, state = c.team("a"), {}
    c.save(key, [version(999, "deleted", trace=DELETED)])
    c.must("DELETE", "/v1/traces/%032x" % DELETED, key)
    for _ in range(int(E("ROUNDS", 1))):
        if lost := set(range(len(c.ports))) - set(c.run):
            c.wipe(*lost)
            c.start(*lost)
            if not c.ready(90):
                verdict(True, "new nodes don't get ready")
            time.sleep(5)
        state = play(c, key, state)
    verdict(False, "all that the remaining nodes held stands or is listed")
