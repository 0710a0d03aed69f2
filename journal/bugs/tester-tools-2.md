# tester-tools-2: after a recovery with a loss, a type's number was given out twice

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** The roots' shard was forced on without a declaration. The program that had made it went on creating objects with its
number, on healthy shards. The next type to be declared got that number too, and read those objects as its own.

**Cause.** A type's number is its line in the registry, which went back in time.

**Fix.** The registry is now kept on the roots' shard, so its reference says in which epoch it was written. The first change in a later
epoch skips an eighth of the numbers that are left: 508 in a new heap. A schema that outlives a forced recovery puts its lines back when it
is next used (`TypeRestorer`). If no such program is left, objects of a lost type give `WrongTypeException`. A declaration that only added a
field to a type has no number to skip: if it is lost, not put back, and another field is then added in its place, objects that have the
first show it as the second.

**Tests.** `AfterALossTest.aTypeThatWasLostKeepsItsNumber`, which fails without the fix.

**Cost.** Each forced recovery of the roots' shard uses up numbers, even one that loses nothing: 15 leave about 550. A new declaration is
refused while that shard is full.
