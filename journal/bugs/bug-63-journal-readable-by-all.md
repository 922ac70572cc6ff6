# Bug 63: Every local user could read the journal

Found by a model tester.

## How it showed

Under umask 022 the data folder was 0755, and the journal, with all teams' latest spans, 0644.

## Cause

Only the cache set a mode.

## Fix

The process sets its umask to 077, which covers every file that it will ever write. At a start, the folders of a node, `up` and the test store are closed to others, and so are the logs' folders and files.

Closing everything below the folder was ruled out: with `--data-dir .` that would change the modes of a user's own files.

## Cost

A backup tool that runs as another user can no longer read the folder.

## Test

`commands::all_that_is_written_is_private_and_open_folders_are_closed_at_the_next_start` in the contract tests.
