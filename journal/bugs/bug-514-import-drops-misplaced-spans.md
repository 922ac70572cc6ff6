# Bug 514: `import` dropped misplaced spans, and exited with 0

**Found by** a model tester, on real processes. 0.3.0 has it too.

**How it showed.** A document had one sound span, and others under a misspelt member or at the wrong depth. The command at most warned of an unknown member.

**Cause.** The fixes of bugs 429 and 486 left files out, since a file's document may hold both signals.

**Fix** (`otlp/json/read.rs`). Files are counted as requests are, except under the other signal's top-level member, which is read in its turn. Annotations inside a document of OTLP count too.

**Nearby.** `import --team NAME` failed with a key that may only write, since it checked the name by a search. Such a key now checks it by an empty write, which a node of 0.3.0 accepts for any name.

**Tests.** `import_fails_for_what_is_out_of_place` and `a_key_that_only_writes_…` in `crates/tidewrack/tests/cli`.
