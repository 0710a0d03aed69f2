# older-update-hides-entry: the oldest program's write hid an entry from a version in between

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two floats were widened in two versions, and a lambda compared them. The oldest version changed a third component, and the middle one's search missed the entry.

**Cause.** A writer tried [mixtures](two-widened-floats-hide-entry.md) only of the floats that it had widened itself. Its own it rounded the other way all together, which kept their order.

**Fix.** If a value shows that a newer program has widened one of the writer's own floats, those are mixed too, each as it reads or rounded the other way.

**Tests.** `OlderViewsTest.theOldestWriterWarnsAVersionThatHasWidenedSomeOfItsFloats` fails without the fix. The case that first showed it passes on real processes.

**Cost.** More calls of the function for such a value, and another pass over any value with floats in a lambda's index. That was not measured.
