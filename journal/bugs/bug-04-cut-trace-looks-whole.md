# Bug 4: A cut trace looked whole over HTTP/1.0

Found by two model testers.

## How it showed

Through a default nginx, a trace that failed midway was a 200 with valid protobuf and 200 of 3,000 spans. `export` wrote cut JSON and exited with 0.

## Cause

In HTTP/1.0 a stream ends where the connection does, and a failure closed it in the ordinary way. Parts of protobuf often ended between two messages, and the commands never looked at what they copied.

## Fix

Three layers, since each alone leaves a case:

- Until such a reply is whole, its socket lingers for 0 s. So any close is a reset, also when the kernel closes it for a killed process after half a part.
- Each part of protobuf holds back its last byte, for proxies that turn a reset into an ordinary close.
- `export` and `trace --json` parse the JSON before they print it, and ask again up to twice.

A byte that can't be parsed, sent after a failure, was the first idea. A killed node can't send it. Refusing HTTP/1.0 would have broken the programs that read through nginx today.

## Cost

`export` parses each trace once. `trace --json` prints nothing until all has arrived.

## Test

`streams` in the contract tests, and `export::a_cut_trace_that_a_proxy_ends_in_good_order_is_not_written` in those of the command line.
