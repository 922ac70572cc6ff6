# Bug 103: One unreadable journal file had the later ones deleted

Found by a model tester.

## How it showed

An extent lay in two files, and one start could not read the first. The second was deleted within seconds, so the spans were gone when the first could be read again.

## Cause

Records after a gap belonged to no stream, so their files counted as unused.

## Fix

If a start could not read some file, records after a gap keep their files until the ledger says that their extent is sealed. Refusing to start would have made a lasting read error an outage of the node.

## Cost

None.

## Test

`a_file_that_one_start_cannot_read_costs_no_later_file` in the journal's tests.
