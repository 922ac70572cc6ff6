# Bug 146: `import` gave up on an upload of over 75 s

Found by a model tester.

## How it showed

Six spans of 20 MB at 8 Mbit/s: none was saved, and a healthy node was said to have fallen silent.

## Cause

The wait for a reply began with the upload, and all six started again together.

## Fix

The wait allows for the upload, up to the 2 minutes that a node gives it. An upload that still fails goes alone ([bug 145](bug-145-export-crowds-itself-out.md)).

## Test

`the_wait_for_a_reply_allows_for_the_upload`.
