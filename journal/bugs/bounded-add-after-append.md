# bounded-add-after-append: an add that was out of bounds was refused as a conflict, for ever

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A transaction appended to an object, and then added to the append's counter, with a bound that the append had passed. It ran over a hundred times, and was refused.

**Cause.** The shard reported the value after the append, and the client made a guard on the stored value from that. It also blamed the first add to the field, though an append can leave two.

**Fix.** An append counts as an add of one, and an add of nothing goes before them all, with bounds that hold just when all the later ones do. So a refusal always names the stored value. It is not enough to subtract the appends from the reported value, since the refusal does not say which add it was.

**Tests.** `ReshapedObjectsTest.anAddIsJudgedAfterTheAppendsBeforeIt`.

**Cost.** Such a commit has one more operation, and its exception's text gives the bound as it applies to the stored value.
