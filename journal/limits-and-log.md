# Limits and the request log

## Limits

A limit holds for the whole cluster, whichever nodes a team's clients ask, and nothing may grow with the square of the nodes.

| Option | Verdict |
|---|---|
| Each node admits an equal part | A client of one node gets a thousandth |
| Nodes tell each other what they admitted | Grows with the square, and a burst passes before the news |
| Count in the ledger | A commit for each search |
| **A token bucket in the memory of one of the team's coordinators** | One call for a write and two for a read, and none for a team without limits. A refused node refuses by itself until the hint ends, so floods don't reach it |

The price is that a bucket starts anew when its node fails. With two seconds' worth in a new bucket, a minute with three stops admitted 113%, so it now has one.

A search's cost is known only afterwards. Charging then would let any number of dear searches in at once. So each pays an advance, which follows the team's last
searches, and an answer that would still pass the bound is withheld.

## The log

| Question | Option | Verdict |
|---|---|---|
| How do nodes learn the settings? | A barrier for each request | Delays every request |
| | In the roster | Backups lack it, and every change goes to idle nodes |
| | **A busy node asks every few seconds, and a new limit is also sent to all** | Linear, and an idle node asks nothing |
| What about a request just after the log is turned on? | Tell every node first | The call would fail while one is down |
| | **Always make the entry, and decide when it is saved** | The ledger has the time of the change |
| Which refused keys are logged? | Those that the node has seen work | It logged one of six tries of a revoked key |
| | Anything shaped like a key | A stranger could fill the log, with a new id each time |
| | **Those that the ledger knows as revoked or expired** | It has a team's revoked keys anyway, and now keeps the last 2,000 keys across teams to expire |
| How are entries saved? | A write for each request | Doubles a burst's requests |
| | **One write for each node every few seconds** | Bounded in memory; past that, requests are only counted |

Six nodes of a debug build answered 16 bursts of 600 top 20s on the small rig, with the log off and on in turn. The machine was busy, and single bursts' CPU varied by 5%.

| Means of 8 | The nodes' CPU, until the log was saved | Median | p99 |
|---|---|---|---|
| Off | 13.34 s | 127 ms | 438 ms |
| On | 13.61 s | 132 ms | 431 ms |

A release build of `4701e789` then got 80 such bursts, in the order off, on, on, off. The machine had over twice as much work as cores, and the nodes answered only two thirds of the searches.

| Means of 40, with their standard errors | The nodes' CPU | Median | p99 |
|---|---|---|---|
| Off | 8.74 ± 0.26 s | 1,050 ± 74 ms | 2,683 ± 91 ms |
| On | 9.02 ± 0.24 s | 1,123 ± 77 ms | 2,782 ± 98 ms |

The log may make a burst 3% worse. Both runs put its CPU at 2 to 3%, but their noise is as large as that.

### On cores of their own

```sh
python experiments/teams/log_cost.py HARNESS FOLDER --size 1GB --memory-limit 2GiB --ingest-rate 2MB --caches 10%stored --bursts 37 \
  --node-cores 0-5 --nodes-apart --store-cores 6 --load-cores 7
```

That ran once on a release build of `20d7ef64`, while the machine's other cores were busy. All 22,200 answers were right.

| Means, with their standard errors | The nodes' CPU | Median | p99 |
|---|---|---|---|
| Off, 17 bursts | 7.00 ± 0.17 s | 164 ± 3 ms | 274 ± 8 ms |
| On, 16 bursts | 7.25 ± 0.14 s | 164 ± 3 ms | 270 ± 2 ms |
| Each over its neighbour without the log | +4.3 ± 1.6% | -0.3 ± 1.2% | -0.2 ± 2.3% |

One burst without the log had a p99 of 399 ms. Without that pair, the log adds 1.8% to the p99. **So the burst's time keeps the budget, and its CPU probably does not.**

A first try had 1,900 tiny segments, and ingest kept adding more. Its p99 wandered from 316 to 2,052 ms, with spikes whether the log was on or off, so it shows nothing.
