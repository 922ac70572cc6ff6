# Failures and larger bursts at full size

## The question

No node has failed in a run at full size since release 0.4.0, and no burst has had over 600 searches. What breaks first when a node is killed or frozen in a burst, when a zone freezes, and at 1,800 and 3,600 searches?
And where does a real node's CPU go, in ingest and in a burst? One machine has neither the tunnels nor a hundred nodes' homes. The answers are to choose the next work, so this runs on the code of [the last run](full-size-7.md).
