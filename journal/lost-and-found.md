# After a loss, only proof moves a version, and nothing is destroyed

**The problem.** A span's bytes are on one majority, and its commit on another. Once the second is lost, a failed request can look exactly like an acknowledged one. 0.2.0 kept such batches, its *strays*, in the
journals, and gave each a verdict: save it, or drop it. The verdict took a *missing* receipt as proof of failure, if few enough holders were lost. But missing records are just what a loss makes.

**How we knew.** Eighteen bugs descended from the fix of [bug 102](bugs/bug-102-holders-spans-dropped.md), most of them made by the fix before. Two could not both be closed: trusting that proof dropped an acknowledged request
([270](bugs/bug-270-receipt-on-a-fill-in.md)), and distrusting it let a failed version stand ([193](bugs/bug-193-paused-gateways-version-after-a-loss.md)). A review then showed 193 with one machine of five lost:
a version that had got a 412 replaced the acknowledged one in 3 of 4 runs, though four voters' logs said which was committed.

**The design.** A wrong verdict hurt because it destroyed the other copy. Now the verdict only chooses between *saved* and *listed* (`found/sift.rs`), and both are in the bucket before any holder lets go.
[Safety](../docs/internals/safety.md#old-disks-and-lost-majorities) has the argument, and [When things fail](../docs/recovery.md#the-lost-and-found) the rules.

## Options

| Question | Taken | Not taken |
|---|---|---|
| What orders two versions with the same end? | A receipt, then the ledger, then the place in an extent, then the clocks | The digest drops half of all such updates on a healthy cluster. The clocks alone are bug 193. A receipt for every request adds a round to every write |
| Which holders may be lost? | Nobody asks any more | Counting them needed the roster in every data folder, and was wrong twice (194, 270) |
| When are the batches copied? | Before the leap, by their holders | After it, the ledger would again have to track batches that only journals have, which was ten of the bugs |
| Where to? | Ordinary objects that the team's view lists | A folder `lost+found/` would need its own backup, restore, collection and check for damage |
| Who wins among the batches? | Decided once, before the copy. An object then replays as one commit | 0.2.0 replayed batch by batch, newest first, with a commit for each |
| Do the team's writes wait for the replay? | No. Until it is sealed, each leaves a copy and a receipt, and so outranks it | Waiting is simpler to argue, but whatever stopped the replay would stop the team |
| Spans that need a damaged segment | Listed, and the operator imports them | 0.2.0 refused the reads that they could change, and kept them on their holders (150, 191, 192, 195, 245, 248, 271) |
| A request with a rival and no receipt | Its new spans are saved, and the rival version is listed | Dropping it whole is bug 244 |

Two rules were added to the review's design, each because a scenario failed on paper without it:

- **Within one extent, the earlier of two unproven versions wins.** The later one would have had a receipt right behind it. By the clocks, the paused gateway of bug 193 beat an acknowledged first copy.
- **A 412 is logged like a receipt.** With no log left, the refused version began last, and the clocks chose it.
  The first build logged it for the last try only, and in one extent. A tester paused a gateway, whose requests were then written twice, and 7 of 8 spans stood in a refused version. Now each
  extent of the last try has a refusal for every try. An earlier try's own extent can't get one, since its writer is often gone: if only that extent's holders remain, the try is unproven.

The same tester found a loss in the first build. It took every receipt of a batch that the ledger did not list for later than all that the ledger had. But a resend that is alone in its extent is sealed
without a segment, and the ledger remembers no such seal. That old version then replaced a later, sealed one, which was not even listed. Remembering those seals would have changed the effect of a released
command. So the receipt's number decides: within the commits that are certain, the ledger has it already.

A receipt must go into its request's extent, but a commit often lets that extent be sealed at once. So a receipt is a record that needs no tail (`write/receipt.rs`). The writer's tail skips its number.

## The earlier bugs

| Bug | Now | Test, in the simulation's `losses/` unless it names a file |
|---|---|---|
| 139 | A flush need not wait: a restore replays the objects | `a_bucket_that_is_flushed_before_the_replay_…` |
| 149 | The later version has a receipt, or the clocks choose and the loser is listed | `a_failed_version_yields_to_…`; `test_accept_loss.py` |
| 150, 248 | Those spans are listed, and the team goes on | `a_listed_version_replaces_…`, `a_missing_leaf_has_only_…` |
| 152 | A commit that only a log's end has is [taken back](lost-and-found-check.md#a-third-reading) | `what_only_a_deposed_leader_has_logged_…` |
| 153, 272 | An object stays as it is until the new copies are sealed. Giving any batch up replays it again | `spans_are_replayed_once_more_…`, `an_update_is_replayed_once_more_…` |
| 161 | Both are listed | `what_a_revoked_key_…`, `a_request_that_lacks_a_part_…` |
| 162 | As before | `earlier/ledger/v1/tests.rs` |
| 191, 195 | Holders owe nothing | `listed_spans_outlast_all_of_their_holders` |
| 192 | Every cutoff since the loss counts, also for an import | `a_listed_span_that_has_expired_…` |
| 193, 194 | No receipt, so it replaces no committed copy, however many holders are lost | `a_version_that_began_late_…`, `a_failed_version_yields_to_a_resend_…`; `test_lost_and_found.py` |
| 244 | Nothing is dropped | `an_acknowledged_request_is_kept_…`; `test_accept_loss.py` |
| 245 | A job writes the objects again, and the deletion waits for it | `a_deletion_is_pending_until_…`; `test_accept_loss.py` |
| 270 | The request gets a 503. Its new spans are saved anyway | `an_update_is_not_acknowledged_without_…`; `test_fill_ins.py` |
| 271 | Nothing is held back or listed again | `listed_spans_outlast_all_of_their_holders` puts the segment back before a second loss |

## Costs

- A request that got a 503 or no answer may be saved in part, if no majority of logs is left.
- An acknowledged update is only listed if every remaining holder lacks its receipt. So is an acknowledged request that has no receipt and lacks a part.
- An update or a 412 whose writer fails just after the commit gets a 503. 0.2.0 tried another writer.
- Searches no longer wait for spans that need a damaged segment.
- The review expected the code to shrink by 1,300 lines. The crate grew by about 640: it lost 1,790 and gained 2,430. Of those, 380 keep format 4's commands and move its strays, and 270 serve the operator.

**Measured** once, with a debug build on a busy machine: the ledger's nodes were lost with 50,000 spans in 2,000 requests that no checkpoint listed. `accept-loss` took 16 s, of which 6 are its roll call,
and the first search after it counted them all.

## What is saved and what is listed in 0.3.0

| A group goes on from | if | and loses |
|---|---|---|
| its majority | it still has one | nothing |
| a remaining node's log | that log contains the bucket's checkpoint | what only the lost nodes had logged |
| its checkpoint | no remaining log does | what came after the checkpoint |

Unless most voters' logs are left, the commits at a log's end that its node had not seen confirmed are in doubt too, since the next leader may have refused them.

| A request | Its spans |
|---|---|
| was acknowledged as an update with the same end, or as a resend | are saved. Such a request leaves a receipt beside its spans, which says when it was committed |
| has no receipt, and most voters of its group still have their logs | are listed, since those logs have every commit |
| has no receipt, and they don't | are saved if they are new or end later. So a request that timed out or got a 503 may be saved, in whole or in part |

Only a receipt lets a version replace a committed one with the same end. Between versions that have none, the nodes' clocks choose the one that was sent last, and the other is listed.
A 412 is logged beside the request's spans, on most of their holders. If all of those are lost, the request counts as one without a receipt, and can be saved.
A version is dropped only if it is saved already, has a later end or a later receipt against it, or is deleted or expired. A trace that was deleted in the lost seconds is back; delete it again.

An import that names its span waits for a checkpoint, so that a second loss keeps that choice.

A log record that no holder can turn into spans is kept as it is, with the earlier records of its extent, and the list names its object. It outranks no version that can be read. Only a discard or an erasure removes such a record, and any deletion in its team does if its traces can't be told.
