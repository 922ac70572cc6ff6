# Bug 539: A limited team's only download could take a minute longer

**Found by** a model tester, on real processes, who tried to break this round's fixes.

**Cause.** Since the fix of bug 390, a stream was spared only if its minute had room when it paid for a part. Its own work before the first part could fill that.

**Fix.** Once the minute is full, the first stream to pay is spared if none is yet (`node/limits/tokens.rs`). A stream also goes by the team's present limit, so lifting that frees it.

**Not chosen.** Passing the place on when its holder ends would let many downloads through in turn, which is bug 390 again.

**Cost.** None.

**Test.** `a_lone_stream_is_not_slowed_though_the_work_before_its_first_part_fills_the_minute` in that file, and the script `lone_download_of_a_limited_team_is_slowed`.
