# Bug 98: two machines of one name split the ledger

**Found by** a model tester, on real processes.

**How it showed.** A machine was replaced under its name while it still ran. One peer kept its connections to the old machine, and the other reached the new one
after a cut of 3 s. Both sides acknowledged spans, and each one's searches lacked the other's. With the old machine off, 142 to 213 acknowledged spans were gone.

**Cause.** A voter and a holder were only an address. Recovery assumed that the previous life had ended, so each machine could be part of a majority.

**Fix.** It has three parts.

- *Votes, appends and reads* (`mesh/src/raft/tenure.rs`). The second round of a survey claims the address with a number above all that the first round heard of. Those who
  answer store it, and then grant an earlier holder nothing. Each request names the holder that it is for, so that one grants nothing either. A voter that missed the round is
  behind the old fence, and learns the number before it is admitted. A superseded member stops and recovers, and its reports count as an old disk's.
- *Journals* (`cluster/src/members/twins.rs`). A holder's reply says which run it is, and the writer does not count a run that the roster has replaced. A starting node hands
  every group a rule that lists it before it closes its extents, and a group opens no extent for a writer whose roster is older than a holder's entry.
- *Who keeps the name.* A replaced run sends no heartbeats, and asks peers whom the name leads to. If it is another process, it fails `/readyz` and leaves the network, which
  makes its peers dial again. Otherwise it joins anew, as after a restart. Safety does not rest on this part.

**Not built.** Refusing every other life for good: a late message from a dead one, or a second machine started by mistake, would then stop the right node. A fence in memory only:
after both peers restart and reach the old machine, the new one would outrank it without its entries.

**What it can't see.** A process that has never seen itself in the roster can't be told from a later start, so its journal counts until it has. A peer that fails to store a claim within half
a second answers anyway, and is then one of the disks that may forget.

**Cost.** A start waits for one small file on each voter, and makes one more query of each group. Each Raft request is about 20 bytes longer. A writer with an old roster fetches it before it opens an extent.

**Tests.** `raft::tests::twins` (three and five voters, and a restart of all others), `scenarios::twins`, and `rule::tests::a_writer_must_know_of_its_holders_last_starts`.
The first two fail with the claim, its storing or the check of runs taken out.

**A wrong guess.** The scenarios first expected the new machine to take over in every case. While the old one leads the root group, the new one's heartbeats go to its own name, so it
waits unready until the old one is stopped or deposed. If only some peers reach it meanwhile, the two can take a team group's vote from each other in turn, which is safe.
