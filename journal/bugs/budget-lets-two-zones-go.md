# budget-lets-two-zones-go: the chart's default budget let two zones be evicted together

**Status.** Fixed in 0.3.0.

**Found by** an independent check on Kubernetes' control plane at `6d3f2db9`.

**How it showed.** With one node in each zone, a second zone's pod was evicted while the first was gone.

**Cause.** For `maxUnavailable`, Kubernetes counts only the StatefulSets that have a pod now.

**Fix.** `minAvailable` of all the nodes but one.

**Test.** `test_the_default_budget_counts_a_zone_that_has_no_pod` pins the number, and `test_an_eviction_fails_no_call_and_a_second_must_wait` uses it.

**Cost.** In the middle of shrinking, no pod can be evicted until `nodesPerZone` has been lowered.
