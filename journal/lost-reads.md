# Reads that are lost are no queue

## The problem

In seed 161 of the simulation with volumes, a count was answered after 6.07 s, where 5.05 is the limit. One node lost and regained the bucket several times, and had it back for the last 3.8 s of that count.

A log of every raise of the count's deadline, and of where each read waited, showed that none waited in the scans' window. They waited for [the limiter's probe](store-limiter.md), and so did that node's pages, for up to 9 s.
Reads that hang look like a queue, so a probe began, and sent ten reads a second. It ends once eight in a row come in time, but any of its own that was overdue broke that row, for as long as it was out. A lost read stays out for 2 to 10 s.
Then the probe took the outage for a queue, and left a window of two reads, which the lost ones filled.

## The change

A queue can't drain without some reads coming late. So while none does, an overdue read breaks the row only once, and a probe in which none ever did ends without a window.

| After an outage of 2.5-5.5 s, 40 reads of a page take | s |
|---|---|
| before | 3.08 |
| if an overdue read counts once | 1.6-1.7 |
| and no window is left | **0.24** |

Counting it once in every case got 33 searches refused by a store whose times only scatter, from 0 to 700 ms.

Three smaller things were mended with it:

- A scan earned time for all of its wait in the window, even behind reads that hung. Now it earns only for the time in which reads kept landing.
- A read's first tries were given up after 2 s, though its reader waits 3. They are kept for 3 s now. Later tries still end after 2, so that a fresh one is sent in time after a short outage.
- A read that timed out was reported with the last failure of any read. Now it has its own object's, or another's only if nothing has landed.

## Light reads that were held up

With that mended, the same seed failed in another way. So its faults were run again with 48 other draws of the store's times, and **11 of those had a search end after 5.1 to 10.3 s,** four of them in a 503.
One seed in 300 had shown a fault that every change would have drawn anew.

Those searches have a few hundred reads in chains of short rounds. Rounds earned twice their time and could be saved 3 s ahead, so two good seconds anywhere in the first 4.7 made a search long. The next outage then got it a late end.

| Option | Verdict |
|---|---|
| A read that has been 3 s behind earns nothing more | Those 11 of 48 are with this rule. It also refused a count whose searcher reported much work after 4 s |
| Refuse any read that has met a failure | Not built. A count of a minute would never get past one slow call |
| **A light read saves only 1 s ahead, and stays short once it has lost 1.5 s between its timely rounds** | Chosen. With 1 s in place of 1.5, none of the 48 was late. It is light until CPU time, reads and bytes have earned it 9.4 s, which is 940 reads. Waits for turns don't count as lost |

Two tests then showed that rule too strict. A count whose first read took 1.2 s was refused, so a light read may lose 1.5 s, which is one stuck try and the next.
And a burst on 100 nodes took 1.52 times its reads' time on a store that counts by the second, since searches that waited for the limiter were refused and read again. No search is light while the store throttles, and it takes 1.25.

The price: a search of 470 to 940 reads that meets a failure or a slow store in its first seconds is now refused at 4.7 s, where it might have been answered later. A count's retry takes over its finished parts.

A long request had one more way to be refused late. Each new part has 3 s for its first read, and told its caller that deadline as if it had earned it. So every node that a count was passed on to renewed its wait, and one was refused after 7.6 s.
A part now shares only what it has earned or heard. That cause was found by reading, and only a unit test shows it.

## What is left

With the limit of 1 s, seeds 0 to 899 of that test passed. But with 152 further draws of the store's times, seed 161's faults still had **two searches answered late,** after 5.4 and 5.7 s. Both had become long, and neither was traced. None was refused late.

On the release's code, seeds 3000 to 3499 of the four random tests gave one failure in 2,000 runs: in seed 3480 of this test a search is answered after 5.7 s. It was not traced.
With 1.5 s, seeds 0 to 299 pass. Of seeds 3000 to 3499, **seed 3480 has a search answered after 5.7 s,** which was not traced either.

## Wrong guesses

- **The time that the scan earned by waiting was taken for the cause.** It was real, but the count had earned 5.2 s by ordinary rounds before any of it. Two changes to that credit left the 6.07 s as they were.
- Mending the probe was taken for the whole cure, until the seed was run with other timings.
- A wider exception in the test was rejected in review, and rightly: it would have hidden a node that sent ten reads a second to a healthy store.
