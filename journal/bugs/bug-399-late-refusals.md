# Bug 399: Lists of annotations and small writes were refused after more than 5 s

**Found by.** A model tester found the lists, with a slow barrier and a bucket that hung. The simulation's seeds found the writes: first 325, and later 37 and 114, at 5.2 and 5.6 s.

**Cause.** Each renewed its deadline when it had no right to.

- A list did so before each page, the first too.
- A write is forgiven the time that its client takes to send it, by setting its age back to 2.5 s. That also forgave a slow look-up of its key (seed 114).
- It did so at each entry to the node. A compressed request that its writer hands back enters twice, as do logs and annotations (seed 37).
- The check of annotations against deleted traces took 1.5 s of patience that was meant for the parts of long requests.

**Fix.** Lists use [the one stream](bug-346-deletion-cuts-a-list.md), which renews only once it has given a piece out. A write is forgiven once, and never for the time before its door.
Reads that a write needs first had relied on the second renewal, after a long decoding. They now share the write's deadline (`Work::reads_beside`).

**Wrong guess.** Seed 37 was first put down to time earned by round trips. Writes earn none that way.

**What is left.** A transcript and a long list of fields renew after each part that they have read, before they send anything. Like a long count, they can be refused later than 5 s after they have made progress.

**Test.** `a_list_of_annotations_that_has_waited_is_refused_in_time` in the simulation's `snapshots/streams.rs`, `only_the_time_that_a_client_takes_to_send_is_forgiven` in `engine/src/deadline.rs`, and every seed, which fails on a late refusal.
