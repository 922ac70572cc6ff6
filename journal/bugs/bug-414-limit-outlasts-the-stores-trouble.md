# Bug 414: reads were refused long after the store had recovered

Two model testers found it. After a hang of 3 s, 98 of 660 reads got a 429 from 10 to 30 s later. After 8 s of throttling, 363 of 4,800 searches did here, and 97% in their runs.

**Cause.** A node's window of reads grew only by the reads that waited for it, and the door keeps those few. Each refused search kept the window alive without making it grow, for up to 60 s.
A hang of over 2 s gave a window too: reads are given up by then, so the probe took it for a queue.

**Fix.** A window ends once the store has answered for 3 s with no more refusals and delays than chance gives (`throttle/window.rs`). One that has settled loses three times that, so it stays while its cause does.

The finders proposed to tell a hang from a queue by the time in which no read lands. That can't be done: in a long queue every read is given up too, and a probe's reads land together in both.
They also proposed to double the window each second. From two reads, that takes 4 s to let one burst of 60 through, and it would have been one more controller.

**Cost.** A node that gets under 2% of its reads refused has no window, and opens one again at 6%. The simulated bursts under a limit stay within their bounds.

**Tests.** `bursts_are_let_in_again_within_five_seconds_of_a_hang` and `searches_are_let_in_again_within_five_seconds_of_the_end_of_a_limit` in the engine's `throttling.rs`.
