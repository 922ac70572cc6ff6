# Bug 15: A lifted retention came back, and destroyed spans

**Found by** a model tester who only dropped packets. A link failed as `retention 1 day` was proposed, and the command went through another node. The operator
then set `forever`. When the link healed, the kernel delivered the first copy, and 100 of 100 spans expired. A deleted team was listed again in the same way.

**Cause.** Both commands were told from their copies by a nonce, which is forgotten after 10 to 20 s. Nothing bounds how late a copy is.

**Fix.** An operator's command names the revision of its subject, which the node reads first, and does nothing at any other (`cluster/src/ledger/revision.rs`).
Setting a retention counts as a change even if the value stays, so it also overrules an earlier request that got a 503. A revision includes the epoch.

Every command of the ledger and the root was gone through:

| Commands | What they name |
|---|---|
| `Retention` | The times that the team's retention was set |
| `CreateTeam` | The number of teams that the group has deleted |
| `Keys` that add or rotate | The number of revoked keys. A checkpoint lacks their list, so a late copy could have added one again after `accept-loss` |
| `Keys` that revoke, `Delete`, `DeleteTeam` | Something that never comes back |
| `Open` | Its holders, which [the rule](bug-12-drain-returns-too-soon.md) judges. A copy makes an empty extent, which is sealed when it is due |
| `Close`, `Begin`, `Abort`, `Finish`, `Damaged`, `Purged`, `Unstage` | Numbers that are given out once. A late `Begin` claims its inputs until the leader's next round |
| `Bury`, `Buried`, `Tick`, `Rule`, `Liveness`, `Voters` | An epoch, the clock or a version |
| `Drain`, `Drained` | Nothing, so they were [replaced](bug-21-late-and-broken-off-drains.md) |
| `Avoid`, `Offered`, `Room`, `Compact`, the first `Stage` | Nothing. They steer work or memory until they expire or are set again, and change no answer |

`Commit` and the commands of `accept-loss` are bugs of their own.

**What stays.** A request that got a 503 can still take effect later, as long as nothing else has changed its subject.

**Cost.** One more round trip for each of these requests. Rivals try again for up to 3 s, and then get a 503. Format 4 has a counter for each team.

**Tests.** `a_lifted_retention_stays_lifted` and `a_deleted_team_stays_deleted` in the simulation, and `a_revoked_key_is_not_added_again_after_a_loss`. The random
simulation now delivers requests a second time, up to 130 s late.
