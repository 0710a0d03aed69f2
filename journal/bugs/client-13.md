# client-13: a migration near an object went to where that used to be

**Status.** Fixed.

**Found by** review.

**How it showed.** Another program had moved the neighbour.

**Cause.** The shard came from the program's own hints.

**Fix.** The neighbour is located first.

**Tests.** `MigratedObjectsTest.aMigrationGoes...`.

**Cost.** One more round trip for such a move, and it needs the neighbour's shard.
