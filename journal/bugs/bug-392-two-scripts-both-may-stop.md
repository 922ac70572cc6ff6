# Bug 392: `may-stop` told two scripts yes, and its late try undid a cancel

**Found by** a model tester, on real processes.

**How it showed.** Two scripts ran the manual's loop at once, and both got a yes for the first node. The faster restarted it and stopped the next, and the slower then stopped the first again: two of three were down.
Apart from that, a try that a paused node read late reserved a stop that had been cancelled since.

**Cause.** A reservation had no owner, so the first restart ended it for both. And the client guarded a request against late tries only if its command asked for that, which this one did not.

**Fix.**

- The command sends an `Idempotency-Key`, and the roster keeps its hash. A node that is reserved already gets a 409 under any other key, or none.
  The hash is one more entry of `Roster::stops`, under a key that is no address. Release 0.3.0 passes over that, so the fix works during the upgrade, which is when `may-stop` is used most.
- `may-stop` checks the revision. A cancel now changes the roster even if nothing is reserved, since the try that it must overrule may not have arrived yet.
- The client names a revision in every request that is not a `GET`.

**Turned down.** Counting the yeses, with one restart for each. An operator who asks twice would leave a reservation that never ends.

**Cost.** Asking twice for the same run of a node gets a no the second time. A caller of the API that sends no key can't repeat a request whose reply it lost, and has to cancel.

**Left.** A node of 0.3.0 that is asked still says yes twice. `--cancel` takes back anyone's reservation, which is how an operator clears that of a dead script.

**Tests.** `a_reservation_is_for_one_request_…` and `a_late_try_reserves_nothing_…` in the simulation's `placement/stops.rs`. `tests/contract/late_tries.rs` sends revision 0 to every changing route of `/openapi.json`,
and fails for a new route until that refuses it, or is listed as having nothing to undo. A unit test in `cli/client.rs` checks the client's side.

The script `old_node_tells_two_scripts_yes` shows what is left, and is expected to fail.
