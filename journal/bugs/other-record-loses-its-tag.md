# other-record-loses-its-tag: an older program's copy turned one record of a sealed interface into another

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A second version added a nested `Buoy`. A third made that a sealed interface, and stored a `Pier`. The first version, which has no such component, copied the value with `putAsync`, and it then read as a `Buoy` called Pier.

**Cause.** [record-cannot-become-sealed](record-cannot-become-sealed.md) gave such a record a tag of its own, and `PlainValues.copyOf` made an ordinary list of it.

**Fix.** The copy keeps the tag. Merging and conversion pass on unchanged what the program does not know of.

**Tests.** `VersionOrderTest.aProgramThatLacksTheComponentKeepsWhichOfTheSeveralItIs` fails without the fix. `TwoVersionsFuzzTest` had missed it since it takes three versions, and now has a middle one declare.

**Cost.** None.
