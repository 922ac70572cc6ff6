# Bug 164: a throttling store got searches refused that read nothing

**Found by** a model tester, on real processes.

**How it showed.** While one team's uncached searches had the store throttling, another team's searches of unsealed spans got 429s: 6 to 41 of about 145.

**Cause.** The intake asked the same price of every search, and knew a flood only by its number of searches.

**Fix** (`engine/src/store/throttle/mod.rs`). A team that has had three searches let in on a node since its last read there passes the intake, until it reads.
Since [bug 80](bug-80-full-link.md), a flood is also known by its reads.

**What is left.** A team's first three searches on a node, or after a read, are still judged like any other.

At first that let a whole burst of such a team pass, since all its searches came before the first read. Now the team must also have fewer than eight under way at that door.

**Cost.** A team whose searches read only on other nodes passes too, eight at a time.

**Test.** `a_team_that_reads_nothing_is_let_in_while_others_are_throttled` in `engine/tests/engine/throttling.rs`.
