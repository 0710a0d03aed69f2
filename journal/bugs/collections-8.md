# collections-8: a Spring test that asked for an embedded cluster wrote to the real one

**Status.** Fixed.

**Found by** review.

**How it showed.** With `driftwood.embedded.enabled` and a bean of `Options`, the starter started a cluster, and connected to the other.

**Cause.** The guard was in a bean that such an application does not make.

**Fix.** A guard of its own runs before any bean is made, and refuses an application's `Options` or `Driftwood`.

**Tests.** Two in `StarterTest`.

**Cost.** An application can no longer have such a bean with `embedded.enabled`, even one that is made from the embedded cluster.
