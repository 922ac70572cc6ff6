# Bug 432: unknown URL parameters widened deletions and searches

A model tester found that `DELETE /v1/traces/ID?span_id=` deleted the whole trace, and that `?teams=a` searched all of a key's teams.

**Cause.** Only handlers that took parameters of their own looked at the others.

**Fix.** One layer refuses what the route's OpenAPI description does not list (`api/parameters.rs`), so a new route is covered too. OTLP and `/mcp` still ignore unknown ones.

**Cost.** A client that adds a parameter of its own now gets a 400.

**Test.** `test_no_route_ignores_another_team_or_an_unknown_parameter` in `faults/test_slips.py`, which fails on 0.3.0.
