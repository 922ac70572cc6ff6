# What the correctness fixes cost in speed

`9941ae1` (*before*) was timed against `ac43755` (*after*), which has the fixes of format 4 up to that commit. [A later commit](#later-fixes-and-encryption) and
[the first that says 0.2.0](#release-020) were timed for bursts and ingest only.

- **Bursts take 7-14% more CPU in 0.2.0, and ingest 9%,** by the medians of three runs whose ranges overlap. A burst's p99 is the same. `ac43755` showed no such cost.
- **Patterns without a literal are slower.** By the medians, `\w{20}` takes 17% longer and `\d{16}` 56%.
- **Paging by trace, oldest first, is slower.** It takes 17-39% longer by the medians, and reports 1.6-3.6 ms more CPU a page.
- **No answer was wrong.** The harness checked 10,980 searches of `9941ae1` and of `ac43755`, and none failed or was refused.

## Method

One virtual machine of 32 AMD EPYC cores and 125 GiB ran nothing else, though its host had other tenants. Each commit was built with `cargo build --release`, and
ran three times, in turn, *before* first, with no warm-up. Every cluster was new: three nodes of 4 GiB, and a store that adds 30-100 ms and fails 0.5% of requests.
Nodes, store and load shared all cores. Each commit used its own harness; the two differ only in the oracle's rules for `@tool`.

`TRACES` is a folder of OTLP/JSON Lines, which is not in this repository: 1,131 traces of 12,879 spans, 139 MB as protobuf. They were converted from the published runs of
`Aider-AI/aider-swe-bench`, `icip-cas/LiveMCPBench`, `sierra-research/tau-bench` and `evilmartians/agent-prism`. The text is real. The spans of the first three were rebuilt from
chat logs, which creates most of their repetition.

```sh
PATH=$PWD/target/release:$PATH
tidewrack-harness burst --real TRACES
tidewrack-harness burst --size 1GB
tidewrack-harness ingest --size 1GB

export TIDEWRACK_DIR=$(mktemp -d)/c
tidewrack up --dir $TIDEWRACK_DIR --memory-limit 4GiB --latency-ms 30-100 --fail-rate 0.005 &
sleep 3; tidewrack import TRACES/*.zst; tidewrack flush; tidewrack compact; sleep 3
python3 - $TIDEWRACK_DIR/team-*.key <<'E'
import sys, json, time, zlib, urllib.request as u
H = {'Authorization': 'Bearer ' + open(sys.argv[1]).read().strip(), 'Content-Type': 'application/json'}
def run(b):
    t = time.time(); c = 0; ids = []
    while True:
        r = json.load(u.urlopen(u.Request('http://127.0.0.1:4318/v1/search', json.dumps(b).encode(), H)))
        c += r['stats']['cpu_ms']; ids += [h['trace_id'] + h['span_id'] for h in r['hits']]
        if 'count' in b or not r.get('next_cursor'): break
        b = {**b, 'cursor': r['next_cursor']}
    return (time.time() - t) * 1e3, c, (r.get('total') or len(ids), zlib.crc32(str(ids).encode()))
Q = [r'REGEX("\w+ reservation\s")', r'REGEX("\w{20}")', r'REGEX("\w+Error\w*")', r'REGEX("\d{16}")', '@tool:error']
for b in [dict(q=q, count=True) for q in Q] + [dict(q=q, group_by='trace', order='oldest') for q in ('', 'error')]:
    x = [run(b) for _ in range(6)]; m = lambda i: sorted(y[i] for y in x[1:])[2]
    print(b['q'], 'first %.0f/%.0f med %.1f/%.1f' % (*x[0][:2], m(0), m(1)), {y[2] for y in x})
E
kill $!
```

Each cell below has the three runs in their order. A row in **bold** is worse in every run *after* than in any run *before*.

## Bursts

A run pools three bursts of 600 searches, beside 60 MB/s of generated spans. CPU is that of the nodes during the bursts, ingest included.

| | real, before | real, after | 1 GB, before | 1 GB, after |
|---|---|---|---|---|
| top 20: p99, ms | 152, 148, 140 | 144, 141, 151 | 172, 177, 173 | 170, 172, 174 |
| its median | 5, 5, 5 | 4, 4, 6 | 41, 43, 44 | 43, 51, 42 |
| its maximum | 275, 202, 193 | 187, 194, 189 | 197, 199, 191 | 188, 285, 192 |
| p99 with a count | 180, 171, 156 | 153, 173, 164 | 187, 193, 183 | 180, 190, 188 |
| CPU-seconds | 15.4, 16.5, 16.2 | 15.3, 13.3, 17.3 | 20.0, 19.6, 19.4 | 18.1, 21.8, 18.5 |
| store reads | 1,205, 1,049, 1,068 | 1,221, 1,146, 1,066 | 7,285, 7,629, 7,755 | 7,085, 8,023, 7,612 |
| acknowledgments: p99, ms | 20, 22, 20 | 19, 19, 33 | 20, 22, 24 | 20, 22, 21 |
| peak of a node, MiB | 759, 742, 731 | 749, 628, 638 | 786, 780, 815 | 781, 836, 793 |
| the load, MB/s | 318, 286, 287 | 303, 337, 242 | 1,032, 936, 1,057 | 1,055, 928, 1,073 |
| wrong, of 1,800 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

## Ingest

| | before | after |
|---|---|---|
| MB per CPU-second | 55.5, 58.8, 60.5 | 61.3, 57.9, 61.9 |
| the load, MB/s | 933, 974, 946 | 1,078, 964, 1,066 |
| stored, % | 18.0, 18.2, 18.0 | 17.9, 17.9, 18.0 |
| peak of a node, MiB | 799, 795, 803 | 789, 792, 809 |
| wrong, of 60 | 0, 0, 0 | 0, 0, 0 |
| `import` of the real traces, ms | 596, 486, 540 | 513, 583, 505 |

## Patterns, tool calls and paging

The real traces are in one team. The first five searches ask for the newest 20 and a count. The last two list all their traces, oldest first, in pages of 20.
Each was made six times in a run, and these are the medians of the last five. CPU is the sum of the replies' `cpu_ms`.

| | found | ms, before | ms, after | CPU ms, before | CPU ms, after |
|---|---|---|---|---|---|
| `REGEX("\w+ reservation\s")` | 2,624 | 93, 78, 86 | 148, 92, 86 | 100, 82, 87 | 146, 103, 89 |
| **`REGEX("\w{20}")`** | 10,678 | 307, 293, 309 | 357, 360, 365 | 309, 306, 309 | 356, 358, 367 |
| `REGEX("\w+Error\w*")` | 5,115 | 324, 288, 287 | 343, 232, 234 | 346, 310, 310 | 352, 243, 240 |
| **`REGEX("\d{16}")`** | 107 | 970, 901, 926 | 1,704, 1,325, 1,440 | 1,594, 1,514, 1,541 | 3,022, 2,212, 2,426 |
| `@tool:error` | 1,274 | 146, 125, 186 | 219, 164, 145 | 165, 142, 207 | 236, 175, 157 |
| **paging, every trace** (in CPU) | 1,131 | 159, 154, 186 | 270, 222, 186 | 2, 12, 18 | 98, 110, 102 |
| **paging, `error`** | 715 | 241, 207, 261 | 354, 273, 284 | 115, 110, 133 | 242, 245, 256 |

The first of the six, which may have to read the store:

| | ms, before | ms, after | CPU ms, before | CPU ms, after |
|---|---|---|---|---|
| `REGEX("\w+ reservation\s")` | 405, 456, 459 | 525, 435, 415 | 131, 127, 109 | 132, 157, 94 |
| `REGEX("\w{20}")` | 549, 605, 730 | 603, 547, 533 | 329, 352, 379 | 440, 376, 364 |
| `REGEX("\w+Error\w*")` | 317, 307, 292 | 351, 280, 284 | 343, 327, 312 | 360, 288, 296 |
| **`REGEX("\d{16}")`** | 1,002, 885, 897 | 1,480, 1,285, 1,302 | 1,648, 1,492, 1,527 | 2,450, 2,299, 2,230 |
| `@tool:error` | 232, 199, 311 | 326, 231, 267 | 165, 145, 242 | 240, 144, 186 |
| **paging, every trace** (in CPU) | 191, 165, 185 | 233, 220, 177 | 7, 15, 19 | 85, 120, 91 |
| **paging, `error`** (in CPU) | 244, 224, 298 | 357, 269, 274 | 116, 113, 142 | 240, 235, 245 |

Each search gave the same total and the same hits in the same order all 36 times. That shows that the commits agree; no oracle checked these.

## What this does and doesn't show

- The likely causes are the [matcher that can pause](bugs/bug-30-pattern-steps.md), and the further searches of a page by trace, for [tied starts](bugs/bug-106-paging-stops-at-tied-starts.md) and
  for [expiry](bugs/bug-06-expiry-repeats-traces.md). Nothing was profiled, and no commit between the two was timed.
- The pattern with a word and `@tool` are 8% and 13% slower by their medians, and the inner literal is 19% faster, but their ranges overlap. One commit's runs differ by up to 72% there.
- `cpu_ms` came in whole milliseconds, and a page of every trace costs less than two. So that row's ratio means little.
- The machine's cores waited for the host's for 1.4, 5.5 and 1.9 s *before*, and 1.5, 5.1 and 12.6 s *after*. The last of those runs has the worst acknowledgments.
- Whole runs took 119, 117 and 118 s *before*, and 127, 122 and 126 s *after*, in 315, 318 and 310 CPU-seconds against 320, 324 and 323. That includes the harness and the store.
- The corpora are small and the caches warm: the median top 20 on real traces read nothing from the store. The p99s mostly reflect the store's latency, and
  the nodes used about 2 of 32 cores in the bursts, so a small rise in a search's CPU would not show.
- The load of 1 GB lasts a second. Its figures compare the two commits, and can't be compared with those in [Performance](../docs/performance.md), which have other sizes and machines.
- Nothing here times faults, overload, cold bursts, large teams or separate machines.

## Later fixes, and encryption

`9941ae1` (*before*) against `fb9b4c8` (*after*), which has most fixes of overload, on such a machine and in the same way. The commands were `tidewrack-harness ingest --size 4GB`, the same with
`--up-arg=--peer-tls`, and `tidewrack-harness burst --size 1GB`. The notes in log records, and the last fixes of merges' memory and of throttling, came later and were not timed.

| | before | after |
|---|---|---|
| ingest: MB per CPU-second | 67.7, 60.0, 66.4 | 62.6, 58.0, 57.1 |
| the same with `--peer-tls` | 64.5, 56.7, 59.0 | 54.3, 57.5, 53.7 |
| ingest: MB/s | 1,152, 990, 1,033 | 1,080, 988, 1,017 |
| the same with `--peer-tls` | 1,135, 915, 1,005 | 935, 1,035, 1,012 |
| burst: p99 of the top 20, ms | 174, 177, 174 | 175, 174, 174 |
| p99 with a count | 193, 204, 178 | 186, 197, 197 |
| **burst: CPU-seconds** | 17.7, 18.6, 18.3 | 22.2, 20.7, 20.0 |
| acknowledgments: p99, ms | 20, 21, 21 | 24, 21, 21 |
| wrong, of 1,920 | 0, 0, 0 | 0, 0, 0 |

- Encryption took 1% to 15% more CPU for ingest than the run beside it, and about 6% by the median of the six pairs.
- The cores waited for the host's for 0.4, 10.6 and 1.1 s *before*, and 12.7, 10.2 and 4.9 s *after*. In the one pair with equal waits, ingest took 3% more CPU and the burst 11%.

## Release 0.2.0

`9941ae1` (*before*) against `7256153` (*after*), on such a machine and in the same way. The commands were `tidewrack-harness burst --real TRACES`, `burst --size 1GB` and `ingest --size 4GB`.

| | before | after |
|---|---|---|
| real: p99 of the top 20, ms | 150, 145, 143 | 152, 142, 146 |
| p99 with a count | 142, 166, 135 | 137, 149, 183 |
| CPU-seconds | 13.8, 14.9, 13.3 | 14.7, 17.0, 15.8 |
| 1 GB: p99 of the top 20, ms | 171, 180, 176 | 177, 173, 178 |
| p99 with a count | 200, 199, 197 | 196, 197, 196 |
| CPU-seconds | 18.1, 19.4, 19.8 | 20.8, 19.0, 27.0 |
| acknowledgments: p99, ms | 22, 23, 21 | 22, 21, 40 |
| ingest: MB per CPU-second | 61.2, 59.1, 62.5 | 61.5, 55.6, 56.4 |
| ingest: MB/s | 1,044, 923, 1,077 | 952, 1,002, 786 |
| wrong, of 3,660 | 0, 0, 0 | 0, 0, 0 |

By the medians, the bursts take 14% and 7% more CPU, and ingest 9%. The cores waited for the host's for 1.8, 13.6 and 1.1 s *before*, and 18.1, 3.3 and 57.4 s *after*.

The release's last code, `ce4dfb6`, was timed in the same way. Its medians are within 3% of those *before* for CPU, so the cost above is partly noise.

| | before | after |
|---|---|---|
| real: p99 of the top 20, ms | 151, 147, 138 | 147, 140, 142 |
| p99 with a count | 166, 162, 160 | 164, 200, 164 |
| CPU-seconds | 13.8, 17.6, 15.5 | 15.4, 15.5, 14.2 |
| 1 GB: p99 of the top 20, ms | 174, 170, 177 | 173, 172, 172 |
| p99 with a count | 192, 203, 193 | 197, 195, 194 |
| CPU-seconds | 19.0, 19.2, 19.1 | 20.2, 19.3, 18.7 |
| ingest: MB per CPU-second | 61.3, 60.0, 62.2 | 59.1, 59.8, 63.8 |
| ingest: MB/s | 977, 1,025, 961 | 906, 1,010, 1,113 |
| wrong, of 3,660 | 0, 0, 0 | 0, 0, 0 |

The cores waited for the host's for 4.9, 6.0 and 15.3 s *before*, and 14.7, 8.9 and 2.6 s *after*.
