# embedded-slice-reaches-real-cluster: a slice test that asked for the embedded cluster reached the real one

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** An application had a `Driftwood` bean of its own. A `@JsonTest`, or a `@SpringBootTest` that named its classes, set `driftwood.embedded.enabled`, started, and removed a root of the real cluster.

**Cause.** The guard was a bean of the auto-configuration, which such tests don't load.

**Fix.** Spring's test framework now runs the guard in every context that it makes (`TestContextGuard`). An initializer was the first idea, but only Spring Boot's own tests would have run that.

**Test.** `TestContextGuardTest`.

**Cost.** An optional dependency on Spring's test library. A slice that sets the property and connects to an `EmbeddedCluster` of its own is now refused, as a whole application's test always was.
