# index-of-another-component: two accessors opened under one index's name

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One program indexed `Shipment::from` as "port", and another `Shipment::to`. Both opened and wrote, and the searches of both were wrong.

**Cause.** The header remembered the component, but `open` compared only the keys' type.

**Fix.** `open` refuses an accessor of another component, by the name that the heap has for it, so a renamed one still opens. A lambda in place of an accessor proves nothing, and opens. But the index is kept from the stored component, and a write for which the lambda gives another key is refused. An index that records no component is sampled, as in [changed-index-misses-entries](changed-index-misses-entries.md).

**Tests.** `ChangedIndexTest.anotherComponentIsRefusedEvenInAnEmptyMap`, `aLambdaCannotSpoilAnIndexOnAComponent` and `oneThatRecordsNoComponentOpensWithTheFunctionThatFitsIt` fail without the fix. The case that first showed it passes on real processes.

**Cost.** An index that was spoiled earlier is not mended. A search that meets a wrong entry throws, and the index has to be dropped.
