# Bug 53: `restore` took the bucket from a running cluster of an earlier release

**Found by** a model tester, who followed the operator's procedures, with slips.

**How it showed.** `restore --yes` exited with 0 beside healthy nodes of `751130b`. After the undo they could neither flush nor start.

**Cause.** Nodes of formats 1 and 2 answer no roll call, and write nothing while idle. The undo wrote their records in the new format.

**Fix.** For such a bucket, `restore` connects to the peer ports of the founders and voters that it records, and refuses if one greets it as
a node of those releases. The undo leaves the checkpoints as they were, and puts the earlier `charter` back byte for byte.

**Set aside.** An option that must be given for every earlier bucket, which would have refused restores that worked.

**Cost.** If `restore` has no way to those nodes, they count as cut off, and the undo is the remedy. A plain copy of such a bucket can't be
restored while its cluster runs within reach; a backup can.

**Tests.** `an_earlier_release_keeps_its_bucket_while_it_runs_and_gets_it_back_by_an_undo` in `contract/restores.rs`.
