# Limits that have no fix, or that the promises allow

Release 0.3.0 admitted these. Each reason was checked again for 0.4.0, by reading the code and its journal entries.

| Limit | Reason | Verdict |
|---|---|---|
| After `accept-loss`, a `conflict` or `incomplete` span is listed and not searchable | What would decide it was on the lost nodes | It holds. Saving such a span could undo an acknowledged one, and an operator can import it |
| Old nodes that are cut off from everything serve after a restore | [They see the same as in an outage](bugs/bug-92-replaced-nodes-answer.md), in which writes must go on | It holds |
| A majority of old disks passes for current | No node that is left has seen anything newer, unless the bucket has | It holds, and is beyond the promised faults. [Bug 338](bugs/bug-338-old-folder-after-a-move.md) is the part that a bucket can tell |
| A crash loses the request log's last 10 s | Entries are saved after the reply | It is a stated limit of that log, and no span is acknowledged for them |
| `@event.name` misses some log records of format 2 | [Their bytes equal a span's](bugs/bug-117-event-names-of-format-2.md) | It holds, but breaks exactness, so it is a known issue again |
| Some of those are doubled | None was given | [Now there is one](bugs/bug-655-imported-record-of-format-2.md), and it is a known issue |
| `import` saves zeros that lie wholly inside a protobuf string | Such a file is valid, and has no checksum | It holds. Refusing zeros would refuse sound spans |
| A replaced span's text stays until its trace is deleted or expires | Erasure is promised only for those two | It holds |
| After a crash, a majority may wait for the rest | A disk that may be old can't vote | It holds. [A clean stop](clean-stops.md) avoids the wait |
| Hundreds of updates of one span, or several giant spans at once, get 503s | They are overload | It holds: the refusals have a hint, and a retry is saved |
