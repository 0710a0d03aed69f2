# tester-tools-9: the only way back to left-out copies was a command that said that it deleted them

**Status.** Fixed.

**Found by** a tester.

**How it showed.** With the forced past's nodes emptied, as the manual says, `recover SHARD --force` said that the kept writes were DELETED. It took three such commands to go on from them.

**Cause.** One command meant both "delete these" and "force the shard on". And a kept copy voted in no recovery, not even in one that went on from it.

**Fix.** Giving up is a command of its own, `recover --give-up SHARD`, which is refused while the kept copies are all that there is. `recover SHARD` only forces, and says which
past it goes on from. A kept copy votes for a candidate whose log has all of its entries.

**Tests.** `LeftOutCopiesTest.oneCommandGoesBackToThemAndTheForcedPastIsKeptInTurn`. `ForcedApartTest` uses the new command, and checks that the old one deletes nothing.

**Cost.** One more option.
