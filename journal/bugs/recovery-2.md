# recovery-2: the writes of members that a forced recovery had left out were deleted when they came back, under "All is well"

**Status.** Fixed.

**Found by** review.

**How it showed.** Two of a shard's three members were cut off, and went on confirming writes. An operator forced the shard on without them.
When the cut healed they deleted their copies, cycles freed what only those writes led to, and `status` had no problem to show.

**Cause.** A later epoch outranked any copy, whatever that held. Nothing said where the epoch had left the old log.

**Fix.** Each configuration lists where the forced recoveries before it went on from (`Fork`). A copy of an older epoch is neither replaced
nor deleted until it has been compared with that (`OvertakenCopy`). If it has more, it is kept, `status` says `TWO PASTS`, and no cycle
runs, until `recover --give-up SHARD --force` gives it up (`LeftOutCopies`). That also holds for nodes that were thought lost, and come back. The
directory's old copies are not kept: they hold no object. The two pasts still can't be joined ([recovery-3](recovery-3.md)).

Cycles wait only for copies that [a coordinator has heard of](left-out-forgotten.md).

**Tests.** `ForcedApartTest`, which fails without the fix, and `LeftOutTest`, under random moves and restarts. The operator of
`RandomFaultsTest` now gives such copies up, in the runs that force a loss.

**Cost.** Until an operator speaks, garbage that crosses shards stays, and the node is no member of that shard. Any member of an older epoch
rejoins one round trip later. One new message, and 14 bytes in a configuration for each forced recovery. The wire's version is 6, and the
disk's is 5, which reads 4.
