# Bug 51: `restore --undo` lost flushed spans

**Found by** three model testers, each in another way.

**How it showed.** After `--without-damaged`, the undo gave the old cluster the cut-down checkpoint, and the next backup dropped those
segments. A late DELETE of the restore removed a checkpoint that the undo had written again. Nodes that started during an undo flushed
spans, which it then threw away.

**Cause.** The restore deleted the old checkpoints, so the undo had to rebuild them under the same names. And it looked whether the new
cluster had started some 25 requests before it acted.

**Fix.** A restore changes nothing of the old cluster. The new cluster's nodes delete the old checkpoints once it has formed. The undo is
one deed, and so is the founders' last step, under the same number: only one of them succeeds (see [bug 50](bug-50-late-charter.md)). A
second restore starts from the old cluster's checkpoints too.

**Cost.** A restore that an earlier release made can be undone only by that release, since it has deleted the checkpoints.

**Tests.** `what_a_restore_gave_up_is_back_after_an_undo_or_another_restore` in the simulation's `restores/records.rs`;
`no_request_of_a_restore_or_its_undo_does_harm_later` and `of_an_undo_and_the_new_clusters_founders_only_one_succeeds` in `late.rs`.
