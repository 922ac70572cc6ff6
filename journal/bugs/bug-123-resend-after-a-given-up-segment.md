# Bug 123: A span that went with a damaged segment could not be sent again

Found by a model tester, on real processes. Its script was lost, so the simulation reproduced it anew.

## How it showed

`restore --without-damaged` gave up a segment. Clients sent its spans again and got a 200, and no search found them.

## Cause

Those spans had earlier copies in other segments, which they had replaced. `Segment::standing` named the newest copy in a segment even if it was
sealed as replaced or had become a dead row. That was harmless while the replacement existed. Without it, a resend repeated a copy that no search sees, or lost to it.

Looking for the same mistake found two more:

- A mark stayed if its own two copies were outside the lost segment, though the replacement had been replaced in turn by a copy inside it. The marked copy was then hidden for nothing, and a resend repeated it.
- An exact resend repeated a copy in a segment that was known to be damaged, and went with it at the restore.

## Fix

- `standing` passes over replaced and dead rows (`index/src/segment/identity.rs`). A replacement that exists is in another of the checker's segments, or among the ledger's recent identities.
- A restore has every mark repaired that a lost segment may have a later copy for (`bucket/restore.rs`). The repair uses `standing` too.
- A resend replaces a copy that may lie in a damaged segment, as it does an unsealed one (`ledger/settle.rs`).

## What was ruled out

The ledger's recent identities were the first guess. A restore starts without any, and a repair clears them. `accept-loss` gives up only extents, and no
mark is applied before its replacement is sealed, so it leaves no such row.

## Cost

A look at a segment's rows also decodes its dead rows. Resends of a damaged segment's spans take a mark each until it is put back, and those count toward the team's allowance.

## Tests

The three of `scenarios::restores::given_up` in the simulation. Each failed before the fix.
