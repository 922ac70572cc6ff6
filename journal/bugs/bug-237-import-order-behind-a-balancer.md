# Bug 237: Behind a load balancer, `import`'s earlier copies replaced its later ones

**Found by** a model tester, on real processes.

**How it showed.** As in [bug 236](bug-236-late-command-behind-a-balancer.md): 6 of 6 runs, and 0 of 6 controls.

**Cause.** `import/sender.rs` takes a batch as finished while an abandoned try of it may still be saved. Since [bug 23](bug-23-late-commit.md) a commit replaces a copy of equal end only if it has seen that. But the gateway supplied the number, and took an open connection for a client that still waits.

**Fix.** The header of bug 236 carries the team's sequence number, and the commit names that. If the ledger finds it overtaken, the gateway answers 412 with the present number, and does not propose it again. Each reply has the next number, so a batch that follows the import's own copies is sent once. The ledger is unchanged.

**Cost.** A batch is uploaded again if it replaces a different copy of equal end that the command has not seen, as the first batches of a corrected file do. After two such refusals it goes alone, and after `--retry-for` in halves. It keeps no place in the line of [bug 119](bug-119-updates-starve.md), so a span that other senders rewrite without a pause for all that time is reported as rejected.

Bugs [261](bug-261-late-try-undoes-a-resend.md) and [262](bug-262-busy-span-holds-up-an-import.md) have since changed the ledger and that cost.

**What stays.** Senders without the header, such as SDKs, are as exposed as before. A refused batch is in the journals like any that was not committed, so after a loss it is judged by the rules of [bug 193](bug-193-paused-gateways-version-after-a-loss.md).

**Tests.** `a_late_batch_of_an_import_replaces_no_later_copy` and `commands_that_overtake_each_other_all_succeed` in `faults/test_late_tries.py`.
