# Bug 450: One undeletable object kept other text in old versions

**Found by** a model tester, by reading.

**How it showed.** The store refused to delete one object. Traces that were deleted later stayed in old versions, and the status said nothing.

**Cause.** A team's garbage succeeded or failed as a whole, and versions came last.

**Fix.** If the request for all objects fails, each gets its own. Every piece is struck off as soon as it is gone, and new pieces never queue behind failed ones (`upkeep/deleter.rs`). A sweep goes on past a team's first refusal: to the sixteenth, and then with about sixteen versions picked by chance. The status names the object.

**What is left.** `backup` still stops erasing old versions at the first refusal, and says so.

**Cost.** While no deletion is allowed, a team sends up to 32 requests every 5 s, where it sent one.

**Test.** The script `undeletable_object_keeps_other_old_versions`, and the simulation's test of bug 411.
