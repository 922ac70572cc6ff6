# The scheduler on separate machines

## The questions

Six slowed nodes on one machine answered small bursts in [223 to 2,019 ms](against-0.2.0.md#slow-cores), by how busy the host was. They have no links and no wide fan-out, and 32 cores ingest far less than thirty nodes do. That leaves two questions.

1. With real links, and a largest team on seven writers, where does a burst's time go, and what does a killed or frozen node cost? Thirty nodes are the fewest on which 0.2.0 missed the goal.
2. Does overload still outlast its cause at 1.5 GB/s? 0.2.0 recovered on thirty nodes, so that takes a hundred. It is asked only if thirty do well.

## Method

One run of `6c6ebde` on each size, with [`scale/machine.sh`](../docs/harness.md#many-machines): 900 teams, 15 MB/s and 300 connections for each two-core node, TLS between nodes, and caches of 70 MB in memory and 50 on disk.
Thirty nodes had 8 stores and 6 load machines, and a hundred had 22, 18 and 16 ledger groups. The machines are virtual and their links tunnelled, with a round trip of 2 ms. Hosts stole a median of 0.04-0.10 cores from a node, and up to 0.84.
The figures of 0.2.0 are from the same kind of machines and load on another day, so the two did not run in turn.

No search failed, none of the 9,833 checked answers was wrong, and every acknowledged span was accounted for.

## Answers

| p99 in ms | thirty | 0.2.0 | a hundred | 0.2.0 |
|---|---|---|---|---|
| top 20s in bursts of 600 | 252; 292; 409; 308 | 317-533 | 402; 445; 416; 343; 400 | 538-1,034 |
| of 1,800 | 505 | 709-729 | 1,090 | 12,483 |
| of 3,600 | 2,716 | 1,406-3,875 | 1,103 | 11,114 |
| acknowledgments in each 10 s, without the first | 120-350 | 77-127 before the bursts | 128-250 | 350-2,250, and then 29,000 |
| top 20s sent to live nodes, with a node killed | **1,620** | 373 | | |
| a node frozen | 510 | 685 | | |
| a zone frozen; 14 s later | **2,320; 1,706** | 1,847; 1,136 | | |

**Overload now ends with its cause.** The hundred kept their 1.5 GB/s in every 10 s, and a burst 16 s after the largest took 400 ms.

**Fan-out is what is left there.** The slowest 3% of the small bursts made 72 calls to 51 nodes. They waited 253 ms for the store, 96 in transit and 41 for CPU. Ingest alone kept the median loop busy for 39% of the time, where it was 69%.

**Failures had become dearer.** With a node killed, the slowest searches waited 1.2 s for the CPU that rebuilt its tails. One kill of one node says little, since it matters whose writer that is, but the zone shows the same.

**Reads grow quickly with so little cache.** On thirty nodes a top 20 went from 3 requests and 119 KB to 30 and 915 within three minutes.

## Again, with standby tails and narrower teams

One machine left two more questions.

3. [Standby tails](warm-second.md) cut what a failure costs on six fast nodes, but may have slowed bursts near saturation. What do they do on the thirty, where a rebuild took 1.2 s?
4. A surge no longer widens a team as far. Only a hundred nodes had the fan-out that this should cure, so do their bursts come nearer the goal?

The same two runs with `5544f678`, on other machines. [The manual of that time](figures-to-0.4.md#separate-machines) has their figures. Many changes lie between the builds, and each ran once, so none of these gains is one change's alone.

| | thirty: before | after | a hundred: before | after |
|---|---|---|---|---|
| small bursts, ms | 252-409 | 269-337 | 343-445 | 328-388 |
| their slowest 3%: calls; ms in transit | 10-24; 26-180 | 9-12; 29-41 | 72; 96 | 23; 41 |
| a top 20's reported CPU, ms | 4.1-4.9 | 2.9-3.4 | 10.6-17.8 | 7.3-8.7 |
| bursts of 1,800; of 3,600 | 505; 2,716 | 623; 850 | 1,090; 1,103 | 423; 846 |
| a node killed; frozen | 1,620; 510 | 355; 425 | | |
| a zone frozen; the next burst | 2,320; 1,706 | 2,655; 791 | | |

- **On a hundred, the store is now four fifths of the slowest searches:** 272 of 340 ms. What is left to gain in small bursts is rounds of reads.
- **Standbys did not help with a zone.** Its slowest searches still waited 1.6 s for CPU in their tails. We don't know whether those teams had no standby yet, or theirs was behind.
- They did no visible harm near saturation.
- In the burst of 3,600 on a hundred, the slowest spent 252 ms in transit and 163 on calls that were tried again. One node lost a whole core to its host in that run.

## Release 0.3.0

5. No fault has ever been run on a hundred machines. There the largest team has twenty writers, so a frozen zone takes seven of them at once, and 1.5 GB/s must move to the rest. Thirty-two cores can't ingest that. What do a lost node and a lost zone cost, and does ingest keep its rate?

One run of `0aff76ba` for 150 s, with the figures in [The manual of that time](figures-to-0.4.md#separate-machines). A node was killed at 91 s, and a zone frozen from 119 to 134 s, each one second into a burst.

- **Tails no longer bind when a zone is lost.** Searches sent to live nodes took 789 ms. All searches together took 1,416, since clients wait a second on a frozen node. The slowest spent 11 ms in tails, where on thirty machines they had spent 1,585. [Standbys for every searched team](warm-second.md) are the likely cause, but the two runs differ in size too. Earlier bursts had already started those standbys.
- **Ingest fell to 1,267 MB/s for ten seconds,** while senders waited on frozen nodes, and made that up in the next ten.
- **Small bursts met the goal,** where `5544f678` took 328-388. That may be the machines: each build ran once, and not in turn.
- **The fault left twice the segments.** The next burst made 53 requests a search in place of 16, and took 480 ms.
- The start was slow for twenty seconds, not ten. We don't know why.
