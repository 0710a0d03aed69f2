# endless-grace-overflows: with a `grace` of decades, a mass silence made nodes dead at once

**Status.** Fixed.

**Found by** an independent reading.

**How it showed.** Only in a test. A `grace` of 50 years, as one might write for "never", became negative once three nodes were silent.

**Cause.** A mass silence multiplies the grace period by ten, which in nanoseconds overflows above 29 years.

**Fix.** The product stops at the largest number.

**Test.** `EndlessGraceTest`.

**Cost.** None.
