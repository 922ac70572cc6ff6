# Bug 362: annotations changed their type or value

**Found by** a model tester, on real processes. 0.3.0 has it.

**How it showed.** An integer above 2^63 was listed exactly, but no search found it. MCP saved `"number": "0.9"` as text. The command saved `1.10` as 1.1 and `1234e56` as 1.234e+59, and the page saved `1.0` as text.

**Cause.** Searches have only 64-bit integers and doubles. MCP did not check its arguments' types. The command and the page each guessed a type by a rule of their own.

**Fix** (`api/annotations.rs`, `cli/typed.rs`, `typed.js`). An integer that neither type holds gets a 400, as does a `number` or `flag` of another type.
The command and the page have one rule, and a choice of type. No rule can tell the score `0.50` from the version `1.10`, so both ask for those.

**Cost.** A script that passes `0.50` needs `--type number`.

**Left.** Wide integers that 0.3.0 saved are still searched as doubles, and their exports still import. MCP's library rounds an integer beyond 64 bits before the check sees it.

**Test.** `a_typed_value_…` and `an_annotation_that_searches_…` in `crates/tidewrack/tests/cli/values.rs`. `web/test/typed.test.js` puts the same cases to the page.
The last two tests in `values.rs` show what is left, and are expected to fail.
