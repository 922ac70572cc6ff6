# Calls between nodes: our own framing on TCP

## The problem

Searches must resume within 1.5 s of a silent failure and an election takes its share of that, so a dead peer has to be
noticed in about half a second. Yet a peer that is slow, or behind a link filled by a 64 MiB span, must never be failed.
Incoming requests need a memory bound, and handlers make calls themselves: a writer's handler waits for its replicas.

## HTTP/2 or our own frames

Both were built (`experiments/transport`; `cargo run --release` there). The figures are CPU per call for both ends
together, on loopback with two worker threads and the system allocator. Each is a median of five, and the two numbers
are two runs on a shared 32-core EPYC. The h2 side has 16 MB windows and 256 KB frames, and no authentication or pings.

| request | callers | own frames | own frames, TLS | `h2` 0.4 |
|---|---|---|---|---|
| 200 B | 1 | 88, 93 µs | 85, 100 µs | 92, 101 µs |
| 200 B | 64 | 3.8, 6.7 µs | 4.2, 4.7 µs | 9.8, 16.5 µs |
| 64 KB | 8 | 39, 31 µs | 46, 57 µs | 42, 36 µs |
| 1 MB | 8 | 763, 688 µs | 1.1, 1.1 ms | 581, 652 µs |
| 20 MB | 2 | 7.6, 9.3 ms | 11.5, 13.1 ms | 10.1, 11.5 ms |

I expected h2's extra copy of every long body to show clearly. It doesn't: it won at 1 MB, and in a third run, with
glibc told to keep freed memory, both fell to 404 and 465 µs there and h2 won at 20 MB (10.6 against 12.3 ms). Per byte
they are level within the noise, and the kernel and page faults are the cost. A lone call costs thread wake-ups
whichever is used. Only many small calls at once, the shape of a burst, are clearly cheaper on our frames (about 2.5x).

So speed did not decide it. The memory bound did. HTTP/2 gives every stream the same initial window out of one
connection window. A window large enough to send a 1 MB record without a round trip lets each waiting request hold that
much, and a few waiting requests then use up the connection's window and stop the very calls they wait for. A small one
adds a round trip (3.5 ms on the test machines) to every hop of every write.

Our frames send a request without asking. If there is no room the receiver throws it away, keeps reading, and asks for
it again when there is. The usual case has no extra round trip, the bound is strict, and one service can't block another.

## Room is per service, not per lane

One budget for the bulk lane deadlocks: A is full of writes that wait for appends on B, which is full of writes that
wait for A. Carrying a nesting depth in a task-local fails as soon as a handler hands its work to another task. So each
service has its own room on each lane, with small requests apart from large ones, and a request that finds none for 2 s
is refused, which breaks any cycle that someone builds anyway.

## Noticing silence

Deadlines can't tell slow from dead. Instead any byte from the peer, on any lane, counts as life; pings go out only
while an answer is owed and the peer has been silent for 100 ms; and silence is counted in the watchdog's 50 ms ticks, so our own stall counts as one tick.
A ping can be stuck behind our own upload, so the receiver of a long body also reports progress unasked.
Silence is remembered after the caller gives up, or Raft's short timeouts would hide a dead peer for ever.

| over 40 freezes (SIGSTOP) of a real process | least | median | most |
|---|---|---|---|
| until the call fails | 411 ms | 460 ms | 495 ms |
| from SIGCONT until it is no longer suspect | 1 ms | 2 ms | 48 ms |

The kernel repeats a lost SYN after a second, so a dial starts a new attempt every 100 ms. With every packet dropped
(`transport shaped`, 36 times), a call failed after 456 to 509 ms, and the peer recovered 4 to 101 ms after the link did.

1,000 idle connections took 25 KB each for both ends, and 0.4 ms of CPU in 5 s.

## On a full link

`transport shaped` holds loopback to 95 MB/s with a 100 ms queue that both directions share, and sends to one node for
10 s. One sender of 64 MB bodies, or eight of 20 MB, got 90 to 94 MB/s with no failure. Many senders showed a flaw:

| 64 senders of 1 MB | useful MB/s | calls failed as silent |
|---|---|---|
| always send at once (one run) | 51 | 24 of 549 |
| ask first for 2 s after being told to wait (two runs; kept) | 89 | 2 of 1,784 |
| that, and more patience for a peer that was lately slow (two runs) | 89 | 1 of 1,792 |

Bodies that arrive slowly fill the room, so most new ones were thrown away and crossed the link twice. I had assumed
that running out of room would be rare. The few failures left are presumably a ping and its retransmission both
dropped. More patience made no difference that these runs can show, and would slow real failovers, so it was left out.
A live peer can therefore still be failed, rarely, on a link that is losing packets; callers retry elsewhere.

## TLS without certificates

Nodes already share a secret, so each derives one Ed25519 key from it and accepts only that key. Certificate files
would add issuing and expiry, and protect nothing more: whoever has the secret is a member. The price is that the
public key lets a guessable secret be guessed offline, so the secret must be random.
