# Bug 374: Taking over a giant span passed the limit when the bucket was slow

**Found by** a model tester, on real processes.

**How it showed.** Each of three nodes had a span with 4.5 million keys, the bucket took 9 s, and one node was killed. A survivor reached 1.2 GiB.

**Cause.** A rebuild waited 30 s for another giant tail to go, and then went ahead. It was charged 410 MiB and took up to 800. The conversion of an old extent did the same.

**Fix** (`tails/giants.rs`). Both now fail after that time, and the job is tried again. Waiting without end could deadlock, since the job holds a slot that the other tail's seal may need.
A rebuild is charged up to 690 MiB, and only once it starts. Spare tails make room for it. What a dropped rebuild has left is thrown away if another giant has the turn.

**Cost.** A second giant is sealed later. While one is rebuilt, other large requests on that node wait.

**Tests.** `a_giant_is_never_rebuilt_beside_another_and_takes_nothing_while_it_waits`.
