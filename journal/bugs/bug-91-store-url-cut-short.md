# Bug 91: a `?` or `#` in a store URL was cut off

**Found by** a model tester, and confirmed by another. Backups to `gen#1` and `gen#2` both went to `gen`, and both exited with 0. A team
that was deleted between them was in neither.

**Cause.** `endpoint` in `engine/src/store/s3.rs` took only the URL's path, which ends at either character.

**Fix.** It refuses a URL with a query or a fragment, even an empty one. Every command and node opens its stores there, before it sends anything. The error
gives the URL without that part, which is where earlier releases put the data, and says that `%3F` and `%23` spell the characters in a prefix.

**Rejected.** Taking the characters as part of the prefix would have pointed existing clusters and backups at an empty place.

**Cost.** A cluster that was founded with such a URL doesn't start until the URL is shortened. Neither the bucket nor a node's data folder records the URL's text,
so nothing else changes. `up` does remember it, and takes a new `--store-url`.

**Tests.** `a_url_that_would_be_cut_short_is_refused_with_the_place_that_it_led_to` in `s3.rs`, and `test_backups_to_different_urls_stay_apart` in `faults/test_backups.py`.
