# late-embedded-blames-jar: a test that asked for an embedded cluster too late was told that the jar was missing

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A `DynamicPropertyRegistrar` set `driftwood.embedded.enabled`. The context failed, and said to put a jar on the class path that was there already.

**Cause.** Such a bean runs after Spring has chosen its beans. The starter took a missing jar for the only way to have the property and no cluster.

**Fix.** It looks for the class. If that is there, it says that the property came too late, and where to set it.

**Tests.** `TestContextGuardTest.oneThatAsksForItsClusterTooLateIsToldSo`.

**Cost.** None.
