# tester-tools-2: after a recovery with a loss, a type's number was given out twice

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** The roots' shard was forced on without a declaration. The program that had made it went on creating objects with its
number, on healthy shards. The next type to be declared got that number too, and read those objects as its own.

**Cause.** A type's number is its line in the registry, which went back in time.

**Fix.** The registry is now kept on the roots' shard, so its reference says in which epoch it was written. The first change in a later
epoch skips an eighth of the numbers that are left: 508 in a new heap. A schema that outlives a forced recovery puts its lines back when it
is next used. If no such program is left, objects of a lost type give `WrongTypeException`. [tester-forced-2](tester-forced-2.md) has what
this left: a type that is declared twice, and a declaration that only added a field.

**Tests.** `AfterALossTest.aTypeThatWasLostKeepsItsNumber`, which fails without the fix.

**Cost.** Each forced recovery of the roots' shard uses up numbers, even one that loses nothing: 15 leave about 550. A new declaration is
refused while that shard is full.
