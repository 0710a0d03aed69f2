# chart-shrinks-unchecked-when-rendered: the chart's check against shrinking does nothing under `helm template`

**Status.** Closed: it is an outage that an operator causes and can undo, and no loss.

**Found by** an independent reading of the code at `6d3f2db9`.

**How it showed.** `lookup` finds nothing there, or under Argo CD, so a lower `nodesPerZone` is applied. The doubt was whether that loses data.

**Cause.** A template that is only rendered can't see the cluster.

**Fix.** It loses none. The removed pods keep their volumes, which the chart now says outright, and shards that had two replicas on them refuse calls until they are back. The manual says so.
A hook that asks the cluster was rejected: it must pass when the cluster is down, and `kubectl apply` would not wait for it.

**Test.** `test_nodes_that_are_removed_unchecked_come_back_with_their_data` removes half of six nodes under load for longer than the grace period, and audits every confirmed write.

**Cost.** None.
