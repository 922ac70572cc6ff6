# Bug 54: a mistyped second store URL was adopted

**Found by** a model tester, who followed the operator's procedures, with slips.

**How it showed.** Founders with different lists were all accepted, and sealed segments to where the others did not look. In an upgrade the
mistyped list was adopted, and the right one refused for good.

**Cause.** The mark that ties the endpoints together follows from the charter, so rivals wrote the same one to different endpoints. And an
endpoint without the `place` of an earlier release passed as unclaimed.

**Fix.** Each further endpoint gets a random id. Each founder leaves a record that names its list of those, and none founds a group until
all have named the same. That list is then fixed on the first endpoint. If the first endpoint has a place, all must.

**Set aside.** Letting the first founder's list win, which was the first attempt: if that one had the typo, the right list was refused for
good.

**Cost.** None.

**Tests.** `a_founders_mistyped_list_is_never_adopted` and `an_upgrade_takes_no_endpoint_that_the_earlier_release_did_not_use` in
`bucket/tests.rs`.
