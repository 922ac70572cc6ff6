# Bug 10: MCP and the command line changed the last digit of doubles

**Found by** a model tester: 33 of 200 costs differed from what was sent. 0.011335000000000001 became 0.011335.

**Cause.** Both read the API's JSON again, and `serde_json` doesn't parse doubles exactly by default.

**Fix.** The binary turns on its feature `float_roundtrip`, which holds for every such place. Parsing a double of many digits is a little slower.

**Test.** `contract`: `mcp::a_sum_has_every_digit_of_its_double`.
