# Bug 530: unchecked spans left the bucket before their replay was sealed

**Found by** a model tester, on real processes.

**How it showed.** A missing segment was put back, and the spans that had waited for it were saved. Their holder was lost within a minute. After `restore` they neither stood nor were listed.

**Cause.** The fix of bug 337 saved them with the command of an import. That leaves a final object final, so the next tick dropped it.

**Fix** (`write/found.rs`). The leader writes the part, makes its entries due again with a job that uploads nothing, and replays them like any others. It works in format 5.
Having an import change the stage was rejected, since a node of 0.3.0 would apply it differently.

**Cost.** All of the team's searches get a 503 between those two commands. An object with discarded spans is first written again, so that no loss brings those back. That can take 10 seconds more.

**Left.** Spans that an operator imports still leave the bucket before their seal, and are then as safe as any that a client sends. Keeping their object would bring its discarded spans back after a loss, so that was not done. A span that is discarded between a replay and its seal comes back if batches are given up then.

**Test.** `an_unchecked_span_stays_in_the_bucket_…` in the simulation's `losses/listed.rs`. `an_imported_span_stays_in_the_bucket_…` is expected to fail.
