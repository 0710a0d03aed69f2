# embedded-by-registrar-reaches-real-cluster: a test that set the embedded property from a bean reached the real cluster

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A `DynamicPropertyRegistrar` set `driftwood.embedded.enabled`, and the test removed a root through the application's own `Driftwood` bean.

**Cause.** The guards read the property before any bean had run.

**Fix.** The guard runs again as each `Options` or `Driftwood` bean is made, before anything is given it.

**Test.** `TestContextGuardTest.soIsOneWhosePropertyComesFromABean`.

**Cost.** None.
