# Bug 614: On MinIO with a prefix, deleted text stayed in an unfinished upload

**Found by** a model tester of the fix of [bug 386](bug-386-text-while-none-is-pending.md).

**How it showed.** The store's URL had a prefix, and a node was killed during an upload in parts. A trace of it was deleted. The deletion ended, and the text was still in the upload's parts.

**Cause.** An upload asked for a listing by its whole key, and took any answer to mean that it needed no note. Sweeps ask by the store's prefix. MinIO takes that for a key too, and answers with an empty list.

**Fix.** Once it has its id, an upload asks by the store's prefix, and writes a note unless that id is in the reply (`Endpoint::lists`). Where the URL has no prefix it asks by `data`: MinIO answers a listing without a prefix from its memory, which a restart empties. So on MinIO every upload in parts has a note.

**Cost.** The listing follows the upload's first request and no longer runs beside it: one more round trip for each upload in parts. On MinIO each also takes a write and a deletion, as it does where over a page of other uploads come first.

**What is left.** An upload that 0.3.0 began has no note.

**Test.** `an_upload_is_found_though_the_store_lists_it_only_under_its_whole_key` in the engine's tests, which failed without the fix.
