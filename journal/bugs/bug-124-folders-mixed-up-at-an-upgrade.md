# Bug 124: Folders that were mixed up at an upgrade lost spans

Found by a model tester, on real processes. Its script was lost, so it was reproduced anew: in the simulation, and on the folders of six nodes of `9941ae1` and `751130b`.

## How it showed

Folders of a released format name no address, so nodes started on each other's. Some got the wrong address, and were refused in their own places afterwards.
Nothing could seal the extents. `accept-loss` foresaw giving up no batches, and then gave up spans that running nodes held: all of a team's, if none were sealed.

## Causes

- A folder got its address once every group had answered. That says nothing of its journal, which may hold another address's extents.
- Only an extent's listed holders were ever asked for it. The report of `accept-loss` counted every node's journal, and its last step only the holders'.

## Fix

- A folder that has served and has no address gets one only when all extents are sealed that existed once its node was ready (`node/join.rs`). So the folders can be put back for as long as that matters.
- A holder that lacks batches for 10 s asks every member for them. So if the groups have their majorities, the cluster recovers as it is.
- `accept-loss` makes every node that has batches of an extent a holder of it (`ledger/strays.rs`). That also covers folders that were moved to new addresses.

Groups that lack a majority still wait. `/readyz` names them, and both putting the folders back and `accept-loss` lose nothing.

## Putting them back may not be enough

Six nodes of `9941ae1` or `751130b` were upgraded on shuffled folders, which were put back after 2 to 20 s. Of 24 runs:

| Runs | What happened |
|---|---|
| 17 | All were ready again, with every span |
| 6 | The cluster had recovered as it was, so the folders had their new addresses, and the nodes refused to start on the old ones. They say which address each needs |
| 1 | Some groups had worked meanwhile, and their copies no longer lay with their voters once the folders were back. They waited, and `/readyz` named them |

The last case was repeated twice, and `accept-loss` with every node running then brought back every span. Nothing was lost or answered wrongly. It is not prevented, since a group that has a majority can't tell that its folders are mixed up.

## Not taken

Refusing a folder whose journal has extents of other holders. A node that copied an extent to seal it has those too.

## Cost

After an upgrade, a folder is without its address until the old extents are sealed, which takes seconds while the bucket works. Meanwhile each node lists the groups' extents a few times.

## Tests

In `scenarios::losses::folders`: `folders_that_are_mixed_up_at_an_upgrade_lose_nothing`, `a_folder_of_an_earlier_release_gets_no_address_while_another_may_need_it` and
`an_accepted_loss_keeps_the_batches_that_only_a_node_of_another_address_holds`. Each failed before the fix.
