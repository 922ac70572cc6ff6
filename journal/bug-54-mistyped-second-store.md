# Bug 54: a mistyped second store URL was adopted

**Found by** a model tester, who followed the operator's procedures, with slips.

**How it showed.** Founders with different lists were all accepted, and sealed segments to where the others did not look. In an upgrade the
mistyped list was adopted, and the right one refused for good.

**Cause.** The mark that ties the endpoints together follows from the charter, so rivals wrote the same one to different endpoints. And an
endpoint without the `place` of an earlier release passed as unclaimed.

**Fix.** Each further endpoint gets a random id, and the first records their list with one conditional put. Founders do that before they
found any group. If the first endpoint has a place, all must.

**Cost.** None.

**Tests.** `of_two_founders_with_different_lists_only_one_gets_in` and `an_upgrade_takes_no_endpoint_that_the_earlier_release_did_not_use`
in `bucket/tests.rs`.
