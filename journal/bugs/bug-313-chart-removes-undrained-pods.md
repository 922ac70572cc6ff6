# Bug 313: Lowering the chart's `nodes` removed pods all at once, undrained

**Found by** a model tester, by reading. The chart's page admitted it. It was not shown on Kubernetes, on which the chart has never run.

**How it would show.** From seven nodes to three, four pods stop together and stay away. They can be most of a group's voters, and most holders of an unsealed span.

**Cause.** The StatefulSet manages its pods in parallel, since the seeds must start together. Nothing came between the new number and their removal.

**Fix.** A job runs before each upgrade and rollback. It drains every member whose pod is past the new number, and if it fails Helm changes nothing (`deploy/chart/drain.sh`).

| Other ways | Against |
|---|---|
| Refuse in the template, by `lookup` | It finds nothing under `helm template`, which Argo CD uses, and a rollback renders nothing anew. Nor can it know whether a pod was drained |
| Drain in `preStop` | A pod can't tell its removal from a restart, and is killed when its grace period ends |

A cluster that does not answer must still take an upgrade, which may be what mends it. The job then asks DNS for the ten pods past the new number, and goes on only if there is none.

**What is left.** `kubectl scale` and `helm --no-hooks` don't run the job.

**Cost.** A few seconds for each upgrade. To remove pods, the nodes' certificate needs the Service's name, or the chart a `drainUrl`.

**Test.** `check_fewer_nodes` in `deploy/check/check.py` runs the rendered job against four real nodes, with a stand-in for DNS. The chart of 0.3.0 has no such job.
