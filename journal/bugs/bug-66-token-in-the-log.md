# Bug 66: A store's error put the session token in the log

Found by a model tester.

## How it showed

A mock answered `ExpiredToken` and quoted the token, as S3 does. The nodes logged it.

## Cause

The S3 client puts the body of a failed reply in its error.

## Fix

The body is cut down to S3's code before that client sees it, for the store and for the sources of keys (`engine/src/store/redaction.rs`). So is an error inside a 200.
Searching errors for the token would not do: for a wrong signature S3 quotes the request in hexadecimal too.

Logs lose S3's message, and keep its status and code.

## Test

`a_session_token_stays_out_of_the_log` in `faults/test_secrets.py`, and `replies::of_a_failure_only_the_code_is_passed_on`.
