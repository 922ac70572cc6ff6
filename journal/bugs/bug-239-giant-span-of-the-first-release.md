# Bug 239: A giant span of 0.1.0 could not be converted at 1 GiB

**Found by** a model tester, on real processes.

**How it showed.** With 63 MB of CJK text or 3.5 million attributes. Unsealed at the upgrade, every seal failed for memory, 4 of 4, and deleted traces stayed in its journal. Sealed,
`upgrade_pending_bytes` never reached 0, 6 of 6. Reads stayed right. Either release alone sealed it.

**Cause.** A conversion (`index/src/earlier/rewrite.rs`) claims its new tail and the memory to seal it from one reservation, which can have two fifths of the limit: 410 MiB, where this span needs about 460.
For a fresh span the tail is only charged, and the seal alone is reserved.

**Fix.** A rewrite seals its tail as soon as that is full, so only one span can take it past its room, and a span can't be split. It now claims that memory with `Io::insist`. This makes the job start again
with more, as any claim does. But once the reservation is the largest there is, the rest is charged to upkeep, and the cache gives way. Reads are still refused, since they can ask for fewer spans.
The claim goes back after each seal, so that the next span can be read.

**Cost.** Such a job holds more than two fifths of the limit while it seals that span. These are the peaks of an otherwise idle node of 1 GiB, built with the dev profile:

| One span of | Unsealed | Sealed |
|---|---|---|
| 63 MB of random CJK text | 838 MiB | 599 MiB |
| 3.5 million integer attributes | 734 MiB | 543 MiB |

An unsealed span whose integers all differ could take more than the limit: see [bug 280](bug-280-conversion-holds-two-tails.md).

**Test.** `a_giant_span_of_the_first_release_is_converted_at_one_gib` in `faults/test_upgrade.py` starts on a data folder of 0.1.0, which compresses to 4 kB. Before the fix nothing was sealed.
