# Bug 108: A retried `key rotate` lost the new key

Found by a model tester.

## How it showed

The majority paused for 5 s. The rotation got a 503 and committed afterwards. The command asked again, got "no key with that id", and nobody had the new key.
`team create` would get a 409 in the same way, and `key create` leave a key that nobody has.

## Cause

Each try made a new secret, and only its hash is stored.

## Fix

A request may have an `Idempotency-Key`. Its secret is then a keyed hash of that, the team and the purpose, under the cluster's secret (`cluster/src/node/admin.rs`),
so any node can make it again. The commands always send one. If they give up, or can't print the key, they name it, for `--request-id`.

The ledger is unchanged. It already takes the same key twice, and never adds one that was revoked, so a late or doubled try does nothing.
Making a key and then revoking the old one would have needed no header, but is not one step, and does nothing for a team's first key.

## Cost

Whoever has the admin token and a request's id can get that key again.

## Tests

`test_a_rotation_that_fails_leaves_the_old_key_working` in `faults/test_commands.py`. `keys` in `tidewrack/tests/cli` cuts the replies of all three commands.
