# chart-cannot-grow-after-shrinking: Helm 4 refused to grow a cluster that had been shrunk by the manual

**Status.** Fixed in 0.3.0.

**Found by** an independent check on Kubernetes' control plane at `6d3f2db9`.

**How it showed.** `helm upgrade` failed with a conflict on `.spec.replicas`.

**Cause.** `kubectl scale` makes `kubectl` an owner of that field, and Helm 4 applies on the server's side.

**Fix.** The manual's step for growing has `--force-conflicts`. To shrink through Helm alone was rejected: the chart would need a value that says "these are drained", and a value stays set, so it would excuse the next mistake too.

**Test.** `test_a_cluster_that_has_shrunk_can_grow_by_the_manual`. Commands without that option still fail.

**Cost.** None.
