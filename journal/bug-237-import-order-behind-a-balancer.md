# Bug 237: Behind a load balancer, `import`'s earlier copies replace its later ones

**Found by** a model tester, on real processes.

**How it showed.** As in [bug 236](bug-236-late-command-behind-a-balancer.md): 6 of 6 runs, and 0 of 6 controls.

**Cause.** `import/sender.rs` takes a batch as finished while an abandoned try of it may still be saved, and nothing in the request dates it.

**Open.** No fix was tried yet, and it has no test. A sketch: let a try carry a limit that the cluster can check, or keep later copies back until it has ended.
