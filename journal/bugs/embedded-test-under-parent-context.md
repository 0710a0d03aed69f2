# embedded-test-under-parent-context: a parent context's bean sent a Spring test to the real cluster

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A test asked for the embedded cluster, under a parent context with an `Options` bean. It joined the real cluster.

**Cause.** The guard looked only at its own context, while `@ConditionalOnMissingBean` searches the ancestors too.

**Fix.** The guard walks the ancestors. It accepts the starter's own beans there only if that context had asked for the embedded cluster too.

**Test.** `StarterTest.aParentContextsOptionsDoNotLeadATestToTheRealCluster`.

**Cost.** None.
