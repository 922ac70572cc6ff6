# Bug 187: `import` gave up on a slow uplink

Found by a model tester.

## How it showed

An import of 24 MB over 256 to 750 kbit/s exited with 1, mostly without a retry. With `--concurrency 1` it saved everything.

## Cause

Its uploads crowded each other out, and the node closed the slowest. Before any reply, a closed connection was taken for a wrong address. Nor did it count as a break,
and a second crowded try used up `--retry-for` before the request could go alone.

## Fix

Failures have kinds (`cli/nodes.rs`). A dropped connection shows that the address is right. It counts as a break, as do silence and a connection that times out beside other requests.
Time lost in a broken try that shared the link doesn't count against `--retry-for` (`cli/link.rs`).

## Cost

An address that takes connections and closes them unanswered is tried for `--retry-for`. A command with several requests in flight takes longer to give up on a frozen cluster.

## Tests

`a_first_connection_that_drops_is_no_wrong_address` and `requests_that_are_dropped_in_a_crowd_go_alone_though_that_outlasts_the_time_for_retries`.
