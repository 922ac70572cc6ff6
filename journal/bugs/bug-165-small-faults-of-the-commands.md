# Bug 165: Small faults of the commands

Found by a model tester.

## How it showed

1. Imports that made one team at once got a 409.
2. `key revoke` and `team delete` failed with a 404 after a lost reply.
3. `key create --request-id`, repeated after that key's revocation, printed the dead key.
4. A file of nothing but zeros passed for empty.
5. A gzip file with zeros after it lost its last line, if that had no line end.

## Cause

1. The loser of the race did not try again.
2. The second try found nothing to remove.
3. The ledger passes over a key that it has revoked, and that counted as success.
4. Zeros at the start are what the Collector leaves when its file is cut, so they were dropped.
5. The error came before the line was used.

## Fix

1. It asks for a key of that team.
2. The command first sees that the thing exists. Taking any 404 after a retry for success would let a mistyped key id pass for revoked.
3. The reply is a 409.
4. It is damage. A unit test had wanted it empty, and now wants that.
5. The error is reported after the line.

## Test

The last three in `faults/test_commands.py`, `test_import_saves_the_last_line_before_a_file_breaks_off`, and `a_hole_is_passed_over_whatever_its_length`.
