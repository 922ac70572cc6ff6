# Bug 361: `export` to a terminal changed characters

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** 4 of 100 Chinese texts got U+FFFD, with exit status 0.

**Cause.** Each write was decoded by itself, and some ended inside a character.

**Fix** (`cli/export/batch.rs`). The start of that character waits for the next write. No other command decodes output in pieces.

**Test.** `an_export_to_a_terminal_keeps_its_characters` in `crates/tidewrack/tests/cli/values.rs`.
