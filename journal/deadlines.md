# A refusal within five seconds

Promise 4 gives a request that lacks a majority or its data a 503 within 5 s, whatever its size. But a count over a large
team, or an upload of 256 MiB, may have more than 5 s of real work.

## One deadline that work moves

Release 0.1.0 gave such requests a far deadline from their size, and had each wait on the way keep the promise by itself. That took
limits of 4.9, 4.7, 4.5, 4.4, 3.3 and 2.8 s in several files, and three helpers that watched for a failure beside the request. A team of
15 MiB was already refused after 5.7 s, and one of 54 TB would have had ten days.

| Option | Verdict |
|---|---|
| Two fixed deadlines, for scans and for the rest | A count of a small team would be refused late, and a top-20 that must rebuild a giant tail never answered |
| A deadline from an estimate of the cost | The cost depends on the query, the text, the caches and the load. A low estimate refuses for good, and a high one breaks the promise |
| Any sign of life restarts a timer | A loop that retries shows life too, and a small request that computes for a millisecond at 4.4 s would run to 7.4 |
| **Work earns time, up to 3 s ahead and up to a limit** | Chosen. A request needs 0.3 s of CPU, or 470 reads, before it gains anything |

The first three were passed over by reasoning, and not built.

Most of a request's work is on other nodes, and the caller has to learn of it. Trusting a callee for as long as it answers pings would
lose the promise when only its reply is held up. Cutting calls into pieces that each return in time fails for one giant span. So the two
ends compare deadlines while those are near, which a call that ends within 2.5 s never does. They exchange ages and not the time left,
or every delay on the way would lengthen both.

I first let a part's deadline count as earned even when it was the usual one, so that a few reads after a comparison put a small
request past 5 s. Seeds 83 and 450 of the simulation found that.

Whether a scan fits its 60 s is estimated from its own pace. That needs sources to finish steadily, and the pool served a request's 512
tasks in turn, so costly ones would all have finished at the end. It now serves the oldest first.

The price: a part that finds its writer's tails full waits 1.9 s before it tries another writer, where it waited 0.7.

## Before that

The rest of this page is about release 0.1.0, whose separate limits are gone. The scenarios remain.

Real processes here ran on six cores of a shared machine, with the store at 30-100 ms and 0.5% failures. Each figure is one run.

### Sums that passed 5 s

Each is now a scenario of the simulation. The times are simulated, with the fix switched off.

| Request | Refused after | Cause |
|---|---|---|
| A large team's read, which first needs a silent store at 3.6 s | 6.65 s | A read that began with under 1 s left got its whole 3 s |
| A large resend that was kept at the door, with the store silent | 5.54 s | The writer's check for resends did not know the request's age |
| A search with a key that the node had not seen, after an election | 5.24 s | The clock started after the key's lookup |
| A deletion that had waited 3 s, without a majority | 5.81 s | It had no overall limit. Nor had the snapshot of a trace read |

The first was the hard one, because at 3.6 s a slow read looks the same as a dead store.

| Option | Verdict |
|---|---|
| Give every read only the time that is left | A long scan always has reads under way at 4.5 s, and would always be refused |
| Give late reads a short patience, such as 0.4 s | One slow read among thousands, or a wait for a slot, would end a scan |
| **Refuse only if the object's endpoint answers nobody on the node** | Kept. It looks once, for 0.4 s or three times the hedging delay, and ends by 4.9 s |

The first two were passed over by reasoning, and not built. Past 4.9 s a refusal is late anyway, so reads have their usual 3 s again.

What is left: a request that first needs the store after 4.5 s is refused 3 s after that. So is one that meets a single silent
object after 3.5 s while the endpoint answers for others. A missing or corrupt object is reported at once.

### Late refusals in a flood of uploads

`overload --only tiny-spans --size 200MB --seconds 8 --memory-limit 4GiB --nodes-apart`, on nodes of one core, had a p99 of 5.4 s for
its refusals. That was exactly the deadline: 4.4 s, and a second for 10,000 spans. Uploads were kept for 2.5 s and let in when the
writers needed 2-3 s more, so they were written in part and then refused.

- All of an upload's waits for turns end at an age of 3.3 s. A later part also gets the time that the earlier ones may take.
- An upload is kept only for what its team's recent saves leave of those 3.3 s, and for half a second at least.
- The usual 4.4 s now cover the first 2 s of the allowance for size.

That gave 4.4 s, which was the deadline again. In those runs the other teams' median was 60-100 times its unloaded value, and we took
that for a regression. The old code did it too, in one run of three. The profile had the real cause of both:

- **The ledger probed every unsealed part for every span.** With up to two million unsealed spans that overlap in time, a commit
  took some 20 ms, by the profile, on the thread that serves all teams. Now 24 parts share a filter, and only the keys that pass it go on to theirs.
- **Sealed fingerprints missed the cache.** With 3,300 keys and 150 segments of 32,768 spans, a look took 106 ns by halving, 70 by
  interpolation, 22 by halving in order of hash, and 14 with both. In segments of a million spans order gains nothing, and
  interpolation takes it from 507 to 290.

| flood of tiny spans | refusals: p50, p99 | saved a second | other teams' median |
|---|---|---|---|
| before (5d6e356), three runs | 2.5 s, 5.4-5.5 s | 13-18 | 4.2x, 4.8x, 80x |
| waits bounded, three runs | 0.8-0.9 s, 4.4-4.5 s | 14-16 | 63x, 74x, 99x |
| with shared filters and interpolation | 0.5 s, 3.7 s | 21 | 1.67x |

**With spans of 20 MB the refusals' p99 got worse.** It was 2.5 s in two runs of the old code, and 3.7, 4.4, 5.1 and 5.6 s in four with the
waits bounded, while their median fell from 2.5 s to 1.9. Part of that is by design: one refusal in forty came at 3.3 s, for an upload that
used to wait on, for up to 13 s. But in the run with 4.4 s no refusal took over 3.5 s in the handler, so the rest is spent before it or
after it. Our guess, untested, is that a request on a reused connection waits behind the slow draining of the body before it.

## Slow round trips, in 0.3.0

Release 0.2.0 let round trips earn time, and a model tester then saw refusals after 5.1-7.0 s while the store failed or was slow. There were two causes:

- A round earned up to 1 s however long it had waited, so rounds of 0.5-1 s kept up. Now one of over 0.5 s earns nothing. A call to a searcher is allowed that for each of the searcher's rounds.
- A searcher's requests earned 10 ms each, with their copies, hedges and retries. Now only the reads that landed do.

I took the first for the whole cause. With only that mended, 9 of 120 refusals were still late, against 12 of 77 before: one run each, on a busy machine, of ten clients on three nodes without caches, under eight kinds of failure and delay.
The replies' statistics then showed up to 337 requests for a search that needs about half as many.

With both mended, 8 of 106 were late in one run: six with 30% of requests failing, after up to 6.1 s, and two on a slow store, after 5.4 and 11.8 s. I did not trace those. Quick rounds between the failures, reads that
land and CPU time all still earn, as the promise allows for a request that has done seconds of work. Refusing every search at 4.7 s would end long counts on a healthy cluster too.

The rest had a third cause. A search that had earned 5.2 s was refused then, between two slow reads, which is both late and needless. So one that has earned more than the usual time now goes on until no read
has landed for 3 s. In the same check, side by side on a busy machine, 0.2.0 had 12 late of 70 and this 2 of 169. Both were on a store of 0.2-2.5 s, and the later one, at 10.9 s, had waited 3 s for a read.
Fewer searches are answered on such a store: 8, against 19. Only a unit test covers this rule.

The price: on a store that takes 0.5-0.9 s for every read, a search of more than five or six rounds may get a 503: 7 of 43 did. Release 0.2.0 answered all, after up to 7.5 s.

`a_store_that_is_slow_and_then_fails_gets_no_more_time` in `faults/` was refused after 7.6 s by 0.2.0.

## One stalled read

Those 2 of 169 had a fourth cause. A read that has waited 3 s fails its request, and on a store of 0.2-2.5 s one of a scan's hundreds soon does: a try is given up after 2 s, and the next may be as slow.
In the simulation, 15 of 36 counts of 1,200 segments were refused after 5.2 to 19.8 s, and only one was answered. Five of the 15 were on a store that failed nothing and answered every read within 2.5 s.

Promise 5 owes an answer only on a healthy cluster, so such a scan may be refused. But promise 4 allows that only within 5 s, or once progress has stopped. These were neither.

| Option | Verdict |
|---|---|
| Refuse at 4.7 s whenever the store is slow | It does nothing for a store that turns slow at 6 s |
| Wait longer for every read | A scan that lacks one object would no longer be refused within 5 s |
| **Past 4.7 s, leave it to the request's deadline** | Chosen. That ends 3 s after the last read that landed, and needs no new constant |

The first two were passed over by reasoning. Of 12 counts on similar stores, 7 are now answered, after 11 to 60 s, and 4 are refused within 4.7 s. One reached the limit of 60 s while its reads still landed, and got a 503,
since a retry on a mended store can help. The price is that such scans keep their memory for that long. A scan that meets one silent object late now first reads all its others.

On another build that scan got the limit's 400, because a few quick rounds and other nodes' deadlines had earned it all of its time. Always giving the 400 would be simple, but tells a client not to retry what may well succeed.
So a node whose reads have a median of over 0.5 s now gives the 503. One that has made no reads itself can't know.
A scan that is refused early for its pace still gets the 400 on a slow store. And the median moves only with reads, so after the store has recovered a search that is too long without any can get the 503.

## What moves a deadline in 0.3.0

Every request has one deadline, at 4.7 s, which holds on every node that works on it. Work that gets done moves the deadline, up to 3 s
ahead: a request keeps up on a sixteenth of a core, on 100 reads or 8 MiB a second, or if half of its time goes on reads and calls that succeed
within 0.5 s for each round of reads. Slower ones, waiting and retrying do not move it. Once it has moved, the request also has 3 s from each read that lands.
A read that stalls for 3 s ends a request only within its first 4.7 s.

| Request | Gets a 503 |
|---|---|
| Any that lacks a majority, the bucket, an object or a node's answer | within 5 s, whatever its team stores |
| One that meets such a failure after seconds of real work | within about 3 s of its last progress |
| A scan whose reads keep landing, from a store too slow for it to finish | at 60 s. It gets a 400 instead if its pace shows that sooner, or the node that was asked has not seen the store so slow |
| A flush, if the bucket refuses some or all writes | within 5 s of the first refusal; after up to 60 s if it leaves only some of them unanswered |
| An upload that still waits for its turns | at 3.3 s, or 1.6 s after its last progress |
| An upload whose spans are still being saved | at 180 s |

A read may take 60 s, and each part of a streamed reply counts as one. A longer one gets a 400, since retrying can't help. A scan takes its
segments in random order, and gets the 400 from 3.5 s on, once they show beyond doubt that it can't finish. A scan of a few large segments
shows that only at 60 s. One that is too slow while other requests have most of the node, or the store is limiting reads, gets a 429.

If spans are deleted while a long search runs and its data is also sealed or merged, it starts again at the newest snapshot. It keeps its
results for the segments that have not changed, up to half of a node's memory for results. A count with more keys than fit in memory counts them again.
