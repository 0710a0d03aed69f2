# embedded-test-reaches-real-cluster: a trailing space sent a Spring test to the real cluster

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A test's properties had `driftwood.embedded.enabled=true` with a space after it. Its cleaning up removed a root of the real cluster.

**Cause.** The conditions compared the text with "true", while the binder also takes a padded value, `yes`, `on` and `1`.

**Fix.** One condition binds the property, as the properties do. A value that is no boolean stops the application.

**Test.** `StarterTest.everySpellingOfTrueKeepsATestFromTheRealCluster`.

**Cost.** None.
