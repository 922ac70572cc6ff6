# Bug 16: After growing to five nodes, a writer still made three copies

**Found by** a model tester, with one firewall rule: an old node could not call the root leader while two nodes joined. All five were ready. That node and one
other then lost their disks, and 10 to 20 acknowledged spans were gone.

**Cause.** The writer alone chose the number of holders, from a roster that only came in replies to heartbeats. A newcomer looked for short extents once, at its start.

**Fix.** The group's [rule](bug-12-drain-returns-too-soon.md) has the number of copies. A node is ready once every group has a rule that counts it in, and
has sealed what that does not admit (`cluster/src/members/protection.rs`).

The new test showed a relative: if the node with the old roster led a group, the group never got its new voters. A leader, or a node that is no longer
ready, now fetches the roster by a query when heartbeats go unanswered. Queries can go through other nodes.

Two replies could also overtake each other, and leave a node with a mix of two rosters. That only cost time before, but a rule is now made from the roster, so
changes are taken in only on the version that they were asked for.

**Failed attempts.** At first a starting node asked each group's voters separately, and all newcomers of a round handed each group the same rule. The test of a
crowd of new nodes failed, with 3,943 calls to one node in a second. Now each voter is asked once, and each newcomer takes the groups in an order of its own.

**Cost.** A starting node makes one more query of each group, and one call to each voter.

**Test.** `a_writer_that_has_not_heard_of_growth_makes_five_copies` in the simulation.

That test stayed near its limit, and failed whenever other changes moved its random numbers. Newcomers were listed eight at a time however many groups each had to ask. They are now listed
more slowly where there are over 16 groups (`members/leader.rs`). Pausing between a newcomer's groups had not helped.
