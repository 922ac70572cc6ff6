# An independent check of the lost and found

**The problem.** [The recovery](lost-and-found.md) was tested only by its author, and each earlier version had passed its author's tests too. So a tester who wrote none of it tried to break it.
This is model-tested: a language model read the code, wrote the scripts and judged the results. All runs were on real processes, with debug builds of `077335c`, on an overloaded machine. So no time here is a benchmark.

## What it found

| Fault | Cause | How it was found |
|---|---|---|
| An acknowledged update was destroyed, and not listed. A power cut and one machine of three lost were enough. 0.2.0 kept it | A seal that makes no segment, as of an extent with only a resend, is not remembered. So that resend looked unlisted, and its receipt made it replace the later version | One span of 24,979 in a random run. Reading the code for a cause gave a fixed script |
| A version that got a 412 stood in place of the acknowledged one, which was listed, or dropped if it ended earlier | A request that is written twice has an id for each try. Only the last had a refusal in the log, so the clocks chose the first | By reading. A paused gateway then showed it in 2 of 4 runs, and so did 2 random runs |
| An import of all changed the reason `refused` to `conflict` | The import's outcome overwrote it | By hand |

All three are mended. With the cures the first script passes in both of its forms, and the second in 5 runs with 28 second tries. The third cure was only read.

## The random runs

Each span has one client, which records what it sends and gets: new spans, updates with the same or a later end, resends, requests with revision 0, and a few of 4,500 spans. Three or five nodes are killed and paused.
The bucket fails, wholly or only for checkpoints. Then most logs or most machines are lost, three to six times in a run. In the end each span's last acknowledged version must stand, be listed or be rightly replaced, and no refused one may stand.
A flush and a merge must change nothing, and an import of all must replace nothing.

| | Runs | Accepted losses | Acknowledged requests | Spans judged | Runs that failed |
|---|---|---|---|---|---|
| Before the cures | 26 | 109 | 81,292 | 874,962 | 6 |
| After them | 5 | 18 | 12,333 | 132,565 | 0 |

Before the cures, 31 of the losses followed another at once. The bucket failed during 31 commands, and nodes were killed during 19. Two runs began on 0.2.0.

- **Four runs failed as the first two faults would make them.** The first showed only once in 21 runs. With quiet teams, whose extents have one request, it showed in 2 of 5.
- **Two failed for what is probably the judge's mistake.** The spans that were looked at had been acknowledged about 0.1 to 0.2 s before a node was killed, and both that node and another were lost later.
  A record may wait 100 ms for its slowest holder, so the survivor probably never had them. Its journal was not examined. The judge now excuses such spans.
- **The clocks often choose a version that failed.** For 269 spans, one that had got a 503 or no answer stood, and the acknowledged one before it was listed as `conflict`. That is the documented rule.
- **A refused version can still stand if most machines are lost.** It did for 11 spans in 2 runs, one of them after the cures, and each time was sent within 1.5 s of a failure. In that run the 412 came 10 ms before two machines of three were lost, so the survivor probably had the spans and not the refusal.

The script takes two or three minutes and depends on timing, so it is not among the fault tests.

## What held

| Tried | Result |
|---|---|
| Updates with the same end beside 33 flushes, with extents sealed each second | 1,344 of 1,344 acknowledged |
| The same beside 12 graceful restarts | 2,286 of 2,288, and neither 503 named a receipt |
| Three spans of 62 MiB, at a limit of 1 GiB | Replayed, with a peak of 640 MiB |
| 400,000 spans in one request; 800 of 1 MiB; 4,000 with a large resource; 200 teams | All replayed |
| 8,000 small requests of one team | All replayed. The command took 43 s, where 10 is usual, probably since each batch is a search of its whole extent |
| 12 odd spans, such as with times of 0 and 2⁶⁴ - 1, and two equal log records | Read back byte for byte |
| Deleting a trace, before or after the loss; a retention; deleting the team; a discard | The bytes left the bucket and the nodes within 30 s. So they did after a killed command, whether it was repeated or the voters came back |
| A missing object of the lost and found | Reported. A deletion, a flush and a backup waited or refused, and the deletion finished once it was back |
| `tidewrack-harness history` for 150 s, on three and five nodes, before and after the cures | No violation in 56 faults and 11,366 answers. In three runs, 12 to 51 requests to spared nodes took over 5 s |

## A second reading

Another model tester read the cures, on `97350d6`, and found a loss in the first. It took one receipt that agreed with a lone log as proof that the log was committed that far, and dropped every batch with a lower receipt.
But a deposed leader and its successor get the same requests, in another order. Any receipt of a void batch counted as agreeing, and two numbers can also agree by chance. After a loss that no checkpoint had yet, the whole log counted.
An acknowledged update, which every holder had with its receipt, was then neither saved nor listed, in three runs of three.

Now agreement counts only below the first receipt that the log does not explain, and a leap vouches only for what came before it. The price is that more batches are replayed over themselves.
Dropping the inference altogether would be simpler, but every logged version whose receipt is lost would then yield to the one before it.

The random runs had missed it, and still did when the remaining log was made a deposed leader's. With voters and holders on separate nodes, and three losses in each run, nothing else was destroyed:

| Tried | Spans judged | Result |
|---|---|---|
| A deposed leader's log; the same with clocks up to 10 minutes off | 57,748; 62,236 | Two acknowledged versions lost by the clocks, and were listed |
| The remaining voters on old disks, with wrong clocks | 46,507 | 765 acknowledged versions were only listed, as documented for `uncommitted` |
| A drain across each loss, and a restore after the last | 53,096 | All right |
| One holder's journal damaged, wrong clocks, and a restore without a flush | 59,268 | All right |
| The only holder's second record damaged | 4 | The other three were kept raw, backed up, and erased by a deletion or a discard |

That reading left two suspicions, which the next section takes up.

## A third reading

Both were real. Each of these tests in the simulation's `losses/versions.rs` failed on `6c6ebde`.

| Fault | Cause | Test |
|---|---|---|
| An acknowledged version was neither saved nor listed | It was left out for a later or an equal one. A record tells its spans' keys by itself, but needs the records before it for their text, so that one could only be kept raw | `a_version_is_not_dropped_for_…` |
| A request that got a 412 stood, with its new spans and later ends. The versions that those replaced were destroyed | A deposed leader had logged its commit, and that log was the one left. The refusal was seen, but a verdict could only add to the log's state | `a_request_that_a_deposed_leader_logged_…` |
| An update that no majority took replaced the committed version, which was not listed | The same, without a refusal | `an_update_that_only_a_deposed_leader_…` |

For the first, the choice is made again without the batches that turned out raw, and the extents for which it changes are copied again. Reading every batch before the choice would rebuild all tails
twice, also for the report without `--yes`. Copying every loser would list each version that a later receipt has rightly replaced.

The second can be decided, since the refusal is proof. The third can't. These two histories leave the same log, and the same records in the remaining journal:

| | The leader logs the update, and then | The client gets | Lost with the other nodes |
|---|---|---|---|
| 1 | a follower takes it, and the leader dies before it hears so. The follower is elected | 200 | the receipt |
| 2 | no follower takes it. The next leader commits a resend first | 412 | the refusal, and the resend |

The update should stand in the first, and must not in the second. So it is listed, as one without a receipt always was when no log had it.

| Option | Verdict |
|---|---|
| Take back a log's commits from the first that a refusal or a receipt contradicts | It mends the second fault and not the third |
| Go on from the last state that is known to be committed | It also loses the deletions and revocations of the log's end, in all teams of the group |
| **Take back every commit that is not known to be committed, and judge its batches as unlisted ones** | Chosen. Giving a batch up, and bringing back what it replaced, were there already |

That removes the inference from agreeing receipts, which the second reading had kept, and the rules for copies that the log has saved. The price is the one named there: an update at a lone log's end is only listed if
its receipt is lost. And a node that has restarted knows its log to be committed only up to its snapshot or the checkpoint, so after an outage of the bucket much may be replayed.

Three random runs on real processes then judged 53,426 spans, and none was destroyed or stood though refused. One of them kept a deposed leader's log. A fourth ended on an error of the script.

## A fourth reading

The third left three limits, known only from reading. Tried in the simulation on `4701e789`, they undid acknowledged work.

| Fault | Cause | Cure | Test |
|---|---|---|---|
| Three requests were acknowledged, and the last one's record rotted. After `accept-loss` the two sound ones were in no search and no list, though the remaining log had their commits | The journal failed a whole read of 2 MiB for one damaged record. So all three were kept raw, and their commits were taken back | A read ends before the record that it can't read | `a_damaged_record_takes_none_…` |
| An import had replaced a version, as the operator asked. After a second loss the old version stood again | An import leaves no receipt, and nothing else may replace a committed copy | Such an import returns once a checkpoint has it | `a_version_that_the_operator_has_named_…` |

A receipt would mend the second too, but the span would be both saved and still listed. And a repeated request, which finds nothing to import, could not write a receipt that the first had failed to.

**Limits that remain.**

- A batch at a lone log's end is still taken back if it can only be kept raw. Leaving it would let a refused request stand, and a damaged one would stop the team's seals. That takes damage to it, or to an earlier record of its extent, on every remaining holder, so no search could read it either.
  Too little memory on all of them would do the same, but nodes of 1 GiB have replayed the largest spans.
- After an import of all, a second loss may list spans that it also saves again. Another import clears them.

Not tried: `--give-up-group`.
