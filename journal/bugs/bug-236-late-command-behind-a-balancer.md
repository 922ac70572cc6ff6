# Bug 236: Behind a load balancer, an abandoned `team delete` or `team retention` was carried out later

**Found by** a model tester, on real processes.

**How it showed.** HAProxy 2.6 in `mode http` stood before three nodes, and the one that had the request was paused. After `team delete`, `team create` and 100 acknowledged spans, it woke and deleted the new team: 5 of 5 runs. A retention of `1h` likewise overrode a later `forever`, 5 of 5. Without the pause it was 0 of 6, and without the proxy 0 of 9.

The tests then showed the same of four more commands. A late `team create` brought a deleted team back, and `key create` gave the name's next team a key. `drain` removed a node that had rejoined, and `accept-loss --yes` ran in the next outage.

**Cause.** `ask` in `cli/client.rs` tries elsewhere while the first try is alive, and the proxy does not pass on the close. [Bug 15](bug-15-late-retention.md) tied each command to a revision, but the node read that when it got to the request.

**Fix** (`cluster/src/api/seen.rs`). The client names the revision, in `Tidewrack-Revision`. At any other the node changes nothing, and answers 412 with the present one. A command starts with 0, which no subject has, and repeats the request with what it is told. An abandoned try has nobody to repeat it.

| Command | Its revision stands for | What holds it between the check and the commit |
|---|---|---|
| `team create` | The deletions in the name's group | `Command::At` |
| `team retention` | The team's number, and the times that it was set | `Command::At` |
| `team delete`, `key create` | The team's number | The ledger's command has that number |
| `drain` | The roster's version, and the node's run | Each step checks the run |
| `accept-loss --yes` | The last epoch in the bucket | The epoch that it claims must be the next |
| `key rotate`, `key revoke`, a trace's deletion | None: what they remove never comes back | |

A deletion that names another team's revision gets a 404. After a 412, a command whose first reply was lost would go on to delete the name's next team.

**Turned down.** A deadline needs a clock that both sides trust, and the command would have to outwait it. A fence that the command raises after a lost try is never raised if the command is killed.

**What stays.** If a command fails, a try of it can still take effect while nothing has changed its subject. Callers that don't send the header are as exposed as before.

**Cost.** One more request for each of these commands. Nothing that is stored changes.

**Tests.** The case with HAProxy and a paused node, for `team delete` and `import`, failed 4 of 6 runs before the fix and 0 of 6 after it. CI runs `faults/test_late_tries.py`, whose proxy answers each first try with a 504, and delivers it later. The proxy of `a_removal_whose_reply_is_lost_…` now lets the 412 pass, so that it still cuts the reply to the deletion itself.

## What each revision covers in 0.3.0

| Request | Gets a 412 if, since that number was given |
|---|---|
| Creating a team | A team of the same ledger group was deleted |
| Setting a retention | It was set, or the name went to another team |
| Creating a key | The name went to another team |
| Deleting a team | Only for 0. If the name went to another team, it gets a 404 |
| `drain`, cancelling a stop, and since [bug 392](bug-392-two-scripts-both-may-stop.md) reserving one | A node joined, left, stopped or started, a stop was reserved or cancelled, or ledger groups moved |
| `accept-loss` with `confirm` | Another `accept-loss` or a restore has begun |
| Importing or discarding from a lost and found | Another loss was accepted, or the name went to another team |
| `POST /v1/annotations` | One of them would replace another that was, or may have been, saved since |
| `POST /v1/traces` and `/v1/logs` | One of its spans would replace a different copy with the same end that was, or may have been, sent since. A 200 has the next number, and new spans pass with 0 |

A request of one span keeps its place for 1 to 2 s after a 412: other copies of that span with the same end wait for its next try.

Other routes and gRPC don't use the header. A rotation, a revocation and a trace's deletion can't undo anything. A request can still take effect late while nothing else has changed its subject.

`import` sends a batch
again if it replaces copies with equal ends that it did not know of. If other senders keep rewriting a span, its batch is halved until that span is alone, and they then wait for it.
They wait only 1 to 2 s, so over a link with a longer round trip the span may count as rejected after `--retry-for`.
