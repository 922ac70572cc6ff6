# Bug 440: a node with a narrow link got others' writes refused

A model tester found it. One node of three could send only 5 Mbit/s, and a tenth of the writes through the other two got a 503.

**Cause.** It stayed the writer for a third of the teams, and could not send their logs to the holders. Its CPU was idle, so it kept its weight.

**Fix.** That of [bug 439](bug-439-leader-behind-slow-links.md). Its echoes wait in the full link's queue, so it usually loses weight.

**Cost.** It is tried with more work again after 8 s, and then ever more rarely. A node whose link is full for good reasons, while most others' are not, also gives up work, within the fifth of all weight that can go.

**Left.** The bug is only partly fixed. In eight runs, most of them beside other clusters, the script passed four times. The others refused 1 to 6% of requests, where it allows 1%; one kept no figure.
The link was full throughout, but in one run the weight was never cut, and in two it was raised again. So the echoes do not show this queue of 80-150 ms reliably.

A guess was that they wait behind bulk messages until they are given up. Counting those as late left two of four runs failing, though no refusal came later than 20 s into the fault. That was not kept, since it also touches the test for dropped packets and was not tried with it.

**Test.** The script `narrow_link_of_one_node_fails_others` is still expected to fail at times.
