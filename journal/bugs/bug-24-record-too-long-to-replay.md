# Bug 24: An acknowledged record was too long for any node to replay

Found by a model tester. Another reached it with a key of invalid UTF-8.

## How it showed

On nodes of 6 GiB, a request of 254 MiB made just over 1 GiB of field names. Once its writer had been killed, the team's counts got a 503 for good.

## Cause

The reader of a log record took entries of over 1 GiB for garbage, and the writer knew no such limit.

## Fix

The reader's limit is gone. It guarded nothing, since the buffer grows only with frames that do decompress. So such a record of `9941ae1` is replayed,
by a node with memory for twice its names. New ones stay far smaller, by the [limit on one span's names](bug-34-names-of-one-span.md).

I read the other limits that only readers check. A span that is read back, and a block of a segment, may have 1 GiB. A span has at most 64 MiB, and a block
ends after one long name, which is no longer than its span. A call between nodes may have 512 MiB, and a part has at most 192.

## Cost

None.

## Test

`record::tests::entries_of_over_a_gib_are_unpacked`.
