# Bug 440: a node with a narrow link got others' writes refused

A model tester found it. One node of three could send only 5 Mbit/s, and a tenth of the writes through the other two got a 503.

**Cause.** It stayed the writer for a third of the teams, and could not send their logs to the holders. Its CPU was idle, so it kept its weight.

**Fix.** That of [bug 439](bug-439-leader-behind-slow-links.md). Its echoes wait in the full link's queue, so it loses weight until they are prompt.

**Cost.** It is tried with more work again after 8 s, and then ever more rarely. A node whose link is full for good reasons, while most others' are not, also gives up work, within the fifth of all weight that can go.

**Test.** The script `narrow_link_of_one_node_fails_others`.
