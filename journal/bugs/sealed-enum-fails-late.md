# sealed-enum-fails-late: `declare` accepted a sealed interface that permits an enum, whose first write then threw

**Status.** Fixed.

**Found by** an independent check on real processes, with a control.

**How it showed.** The heap had by then remembered the enum as an alternative, so it refused the mended interface, which had a record in its place.

**Cause.** The walk over a type's closure stopped at any enum, however it had got there.

**Fix.** `declare` refuses it. A heap that has such a line accepts the interface without the enum, since no object can hold one. See [Declared types](../declared-types.md) for its relatives.

**Tests.** `DeclaredTypesWorkTest`.

**Cost.** A program that declared such an interface, and never stored the enum, must take it out.
