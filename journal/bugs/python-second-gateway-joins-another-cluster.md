# python-second-gateway-joins-another-cluster: a later gateway could join another cluster

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON, as a lead from reading.

**How it showed.** After `DRIFTWOOD_SEEDS` or the working directory had changed, the scope that followed a gateway's death was of another cluster, or failed.

**Cause.** Each gateway was started in the surroundings of its moment, and nothing compared the clusters.

**Fix.** Each has the environment and the directory of `connect`, and refuses a cluster of another id than the first one's. A view is checked in the same way.

**Tests.** `test_other_cluster.py`.

**Cost.** After a restore or a salvage, a Python program must connect again, as a Java one must.
