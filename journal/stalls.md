# One team or node that stalled the others

All of these were first staged in the simulation (`scenarios/stalls.rs`), and failed there.

| Stall | Cause | Fix |
|---|---|---|
| A starting node stayed unready; younger teams' deletions stayed pending | A loop over teams took a deleted team's refusal for its own failure. Reports of damage and `accept-loss` did too | `LedgerClient::tend`, for which that refusal means done |
| A whole group's garbage stayed | The bucket refused to delete one object | After a failure the collector deletes team by team, and keeps a list of what was refused |
| Two old nodes of five were wiped, and service stopped | A learner counted as ready. A change of voters that a leader left halfway looked finished, since the old and new voters together are the new | Both ask for the committed voters |
| The same, and unsealed spans were lost | Extents that had been opened with three holders were still unsealed | Each group's newest voter waits for their seals |
| An extent was never sealed | Its majority was a node without the bucket and a node that was then wiped | A sealer copies what it lacks, and need not be a holder |

The check of growth first asked every group from every starting node. A crowd of new nodes then sent one seed 3,175 calls in a second.
Now a node looks only at the groups that it votes in, which takes no call.

A wiped node could copy all of its extents back instead of waiting for their seals. That was not built: they are being sealed anyway,
so it would move every unsealed byte once more.

## Records that only grow

Segments, teams and the ids of deleted traces are in the ledger's memory. Ids had one bound for a whole group, so a team that had used
it up left each other team 10,000. The rest had none.

| Option | Verdict |
|---|---|
| A fixed bound for each team | Not built. At 900 teams it is a few thousand ids each, or else the sum has no bound |
| **Any team may fill the room; then only those under an equal share may add** | Chosen (`ledger/room.rs`). The sum can pass the room by the shares that were still unused |
| Old ids in the bucket, checked by writers as resends are | Not built. It alone would make the bound go away, but needs a new kind of object, and a read in the path of writes |

Ids and segments have separate rooms. With one, a team that deleted millions of traces would have had others' spans refused.
