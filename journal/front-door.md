# Between clients and a node

A model tester put load balancers and Prometheus in front of a cluster, and read its defaults.

## Clients without TLS

A node that listened off loopback without a certificate logged one line and served, so keys and spans crossed the network in clear. The manual's own recipe did that.

| Option | Why not |
|---|---|
| A certificate of the node's own making | No SDK trusts it, and SDKs drop spans after an error that only their log shows |
| Refuse each client that comes from a public address | Its key has been sent by then, and after an upgrade spans would be lost while the node looks well |
| Refuse to start only on a public address | A cloud machine has a private address even when the internet reaches it, so nearly no one would be asked |
| Always refuse to start without an option | Every benchmark and fault test on several machines would need the option, and 0.2.0, with which they compare, rejects it |
| Chosen: refuse to start, unless told to or unless spans cross that private network in clear already | |

The last is judged by `--store-url`: `http://` to another machine is something that the operator typed, and the test store has no TLS. A cluster on S3 always has to choose.
That let keys go in clear too, so the exception was [removed](bugs/bug-382-plaintext-without-the-option.md).

## A key's scope

`key create` made a key that reads and deletes unless told otherwise, and most keys go to agents that only send. With `write` as the default, a script that wants to read would
get a key that fails later and elsewhere. So the option is required, and such a script stops at the line to change. [So does the API](bugs/bug-383-unsafe-defaults.md). A team's first key has full scope.

## Health over gRPC

The protocol lets an unready server answer `NOT_SERVING` in a successful call. Some balancers read only `grpc-status`, so the call fails with UNAVAILABLE instead, which clients that read the message also take as unhealthy.
`tonic-health` would bring a second server stack for two messages of one field. Clients turn an HTTP 404 into UNIMPLEMENTED by themselves, so the test of unknown methods reads the headers too.

## Alerts

The rule for unreachable nodes wanted two, and so was silent for a cluster of one or two. It also needed a sample of the last day, so it would have ended by itself in a longer outage, and it
missed targets that service discovery had dropped. The rule for a cluster that is down goes by the absence of its metrics, and holds itself up. Looking back a week instead would read 40 million samples for 1,000 nodes, at every evaluation.

## nginx

With its defaults a request of 30 MB got a 413, and with the manual's settings it was saved and exported. The first draft shared one `upstream` between HTTP and gRPC. nginx then
gave a kept HTTP/1 connection to a gRPC call, which got a 502. That was nginx 1.31.1, without TLS.
