# tester-shard-4: a transaction could still freeze its client, in two other ways

**Status.** Fixed.

**Found by** a tester, in the fix of [tester-client-4](tester-client-4.md).

**How it showed.** A read that met one large object 20,000 times never ended. Filling the 100,000 longs of a new object took 5 s.

**Cause.** Each visit copied the object, and so did each write to a new one.

**Fix.** A walk works out each object once, and its views share the bytes. A new object is written in place until a view has been made of
it. A change to a byte field still copies the object, as it does at a shard.

**Tests.** Two cases of `OwnWritesTest`.

**Cost.** None.
