# embedded-test-in-child-context: a child context's bean sent a Spring test to the real cluster

**Status.** Fixed.

**Found by** an independent check of the fix for [a parent context](embedded-test-under-parent-context.md).

**How it showed.** A parent context had the starter, and its child had a `Driftwood` bean for the real cluster. An embedded test removed a root there.

**Cause.** The guard is a bean of the context that has the starter, and ran before the child existed.

**Fix.** It runs again on each child's refresh event, and fails that context. The child's beans have been made by then, so one that writes in its constructor is not stopped.

**Test.** `StarterTest.norDoAChildContexts`.

**Cost.** None.
