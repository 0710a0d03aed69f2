# tester-shard-2: readers still kept out a writer that found its object by a key

**Status.** Fixed.

**Found by** a tester, in the fix of [timing-1](timing-1.md).

**How it showed.** `HeapMap.set` waited for seconds behind transactions that only read its value.

**Cause.** The write claimed its targets, and a looked-up value is not one.

**Fix.** As for [tester-shard-1](tester-shard-1.md): the shard says which object is locked.

**Tests.** `SharedLockStarvationTest.soDoesOneThatFindsItsObjectByAKey`.

**Cost.** None besides.
