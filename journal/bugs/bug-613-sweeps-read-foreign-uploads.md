# Bug 613: Sweeps read another program's files under `uploads/`

**Found by** a model tester of the fix of [bug 386](bug-386-text-while-none-is-pending.md), which brought it. No release has it.

**How it showed.** Another program kept `uploads/<MD5>.mp4` in the same bucket. A file of 600 MiB took a node of 1 GiB to 1,271 MiB. If the nodes were not allowed to read the file, every sweep failed and no deletion ended.

**Cause.** The notes of unfinished uploads were in a folder with a common name. A sweep held that folder's whole listing, and read each object whose name began with 32 hex digits before it compared the rest.

**Fix.** The notes are under `tidewrack-uploads/`, so another program's folder is not even listed. The listing is streamed, and an object is read only if it has exactly a note's name and at most 64 KiB (`Endpoint::noted_object`).

**Cost.** None. Notes that an unreleased build left under `uploads/` are not looked for.

**Test.** `what_is_no_note_of_an_upload_is_not_read` in the engine's tests, which failed without the fix.
