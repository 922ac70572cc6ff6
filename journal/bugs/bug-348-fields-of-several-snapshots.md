# Bug 348: `/v1/fields` across teams mixed snapshots

A model tester found it. Beside a writer, each list of 3 MB had only one of the two fields of some spans.

**Cause.** The cursor between its parts had only a name, so each MiB read every team anew.

**Fix.** Each team is read once. Their names are merged in a temporary file before the first part is sent (`read/across/fields.rs`).

**Cost.** All teams' names together count toward a search's 2 GiB of disk.

**Test.** `a_long_list_of_fields_is_of_one_snapshot_with_either_key` in `tidewrack/tests/contract/instants/pieces.rs`.
