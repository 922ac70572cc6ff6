# Upgrades without a stop

## The problem

The handshake took one version, messages were postcard without tags, and a node stored its newest format as soon as it started. So every node had to stop, and nothing could be undone.
A release can only be left without a stop if it already has the mechanism, so format 5 needed it although no format 6 exists.

## Options

None of these differ in speed. The chosen one adds a byte to each message.

| Question | Option | Verdict |
|---|---|---|
| Who decides a message's format? | Each connection, at its handshake | Connections outlive the raise, and Raft passes commands on without decoding them |
| | An encoding with tags, such as protobuf | Rewrites every record. An old node would also drop the fields that it does not know when it takes a snapshot, and fork the state |
| | **Each message ends with its format** | Raft's stored commands did already, so a proposal is now logged just as it arrived |
| Where does a process keep the format? | In each node's context | It would have to reach the handshake, Raft's files and the bucket's commands. Only the simulation has several nodes in a process |
| | **In one static** | The simulation stays at one format, and upgrades are tested on real processes |
| How do nodes hear of a raise? | From the roster alone | A follower could apply a command of format 6, and then store a snapshot of format 5 without its new fields |
| | **From any message in that format** | Whoever holds new data has moved on already |
| What shuts old builds out? | The byte in `charter` alone | A put that lands late lowers it again |
| | **A deed in the new format, and then that byte** | Deeds are never written over, and a restore that races the raise meets the same number |

The check that all members know the format and the deed are two steps. A node that is rolled back between them is cut off until it runs the new release, which is one failure.

## The test

| A next release from | Cost |
|---|---|
| A Cargo feature | A second build of every crate in CI |
| A hidden option | Anyone could make a production cluster write a format that no release reads |
| **A variable that only debug builds read** | None. CI has that binary already, and optimized builds lack the code |

In the made-up format, two more bytes precede every field that formats 3 to 5 added. That changes the roster, views, commits, checkpoints and most calls, without a line in any of those types.
So any place that encodes in one format and decodes in another fails.

`history --faults upgrade` moves all nodes on, flushes, moves all back, and on again. It tries the raise beside a stopped old node, makes it beside a stopped new one, and kills all.

## For the next format

1. Raise `RELEASED` in `crates/format`, and set `OLDEST` to the last release's.
2. Mark new fields with the new `since_`. Put new variants and services last in their enums, in calls too.
3. Ask `current()` before a new command, call or layout is used, or a new field is relied on. For segments, a job passes that on in `Keep`.
4. Cursors and batches' notes are not encoded by format, so they must not change before the raise.

## The end of writing format 5

Release 0.4.0 wrote format 5 until the raise, with about 30 branches for that, and 15 rows of known issues held only there. `OLDEST` is now 6, and those branches, their tests and the handshake with 0.3.0 are gone.

A stopped cluster of format 5 needs no new code: the raise to 6 was allowed at any instant, so a start is the same as a raise before the first request.
A cluster that still serves must be left alone. The handshake names the format, and a node asks its seeds before it writes. That was not enough with one seed, which has nobody to ask. So a node whose folder has an earlier format also asks the voters that the bucket names.
It can't find a node that is no voter while all voters are stopped, nor any but its seeds while the bucket is down.

**The conversion is not apart from the live ledger, as was planned.** Logs of format 6 must be replayed by the live ledger during an upgrade, and those of formats 2 to 5 use almost only commands that format 6 has too.
A frozen copy would have doubled about 7,000 lines to spare a few cases. What only format 4 has is in `earlier/`, and `ledger/released.rs` checks that no released command changes its effect.
