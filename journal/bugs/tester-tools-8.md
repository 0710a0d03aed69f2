# tester-tools-8: a second forced recovery of a shard with left-out copies never finished

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Two of the forced past's nodes died. `recover --gone` placed the next epoch on the nodes with the kept copies, and waited for an hour. The only way on deleted those copies.

**Cause.** They counted as survivors, and every node of an order must vote, which they did not.

**Fix.** They are neither survivors nor places for a member, while any copy that has gone on without them is up (`Survivors`).

**Tests.** `LeftOutCopiesTest.aShardIsForcedOnAgainWithoutThem`.

**Cost.** Such a recovery needs two nodes beside those, unless the copies are given up.
