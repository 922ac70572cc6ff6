# Bug 380: the request log kept keys that were spelt another way

A model tester found it. A key with `%5F`, without `tw_`, after `\n` or as the method was logged, and so was the admin token in capitals.

**Cause.** One pattern wanted word boundaries and the token's exact bytes, and decoded nothing.

**Fix.** `api/log/secrets.rs` searches a text in lower case, as it stands and with its escapes decoded, and the words that may be base64. It finds runs of over 40 hex digits, a secret in pieces, and the token with any punctuation.
A text that is too long is cut between words. The audit lines are cleaned of keys too, since an operator may give a key in place of its id.

**Cost.** A SHA-256 in a query is redacted too: a node has only the keys' hashes, so it can't tell whether a run holds a secret.

**What is left.** Whoever means to can still hide a key from any such search, as by putting other words between its pieces. A part of up to 40 digits without `tw_` is kept, since commits and trace ids look the same.

**Test.** `the_log_has_no_secret_in_any_spelling_and_no_unknown_method` in `contract/request_log.rs`, and the script `request_log_keeps_secrets`.
