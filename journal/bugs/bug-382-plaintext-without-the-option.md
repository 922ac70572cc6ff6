# Bug 382: a node served keys in clear without `--allow-plaintext`

A model tester found it. A node on a private address, whose bucket was at an `http://` URL of another machine, took the admin token in clear.

**Cause.** That was [an exception by design](../front-door.md): a bucket in clear was taken for consent.

**Fix.** The exception is gone.

**Cost.** Every cluster on several machines without TLS needs the option. `TIDEWRACK_ALLOW_PLAINTEXT=true` suits earlier releases too.

**Test.** `a_node_serves_other_machines_without_tls_only_when_told_to` in `tests/cli/operations.rs`. It replaces the tester's script, and opens no socket.
