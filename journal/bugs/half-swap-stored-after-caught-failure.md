# half-swap-stored-after-caught-failure: a put that had failed counted as half of a swap

**Status.** Fixed. No release had it. It was also found as refused-put-all-counts-as-exchange.

**Found by** an independent check of [the rule for records that were read](../records-that-were-read.md).

**How it showed.** The second put of a swap failed at an index, and the body went on. The first half was committed, and its hazard was gone. The other way round, a `putAll` that was refused and caught had the commit refused.

**Cause.** A replacement was counted when its value was encoded, and the write could fail after that.

**Fix.** Encoding gives a `Successor`, which counts only when the write is made.

**Test.** `PutBackTest.aPutThatFailsIsNoPartOfAnExchange`.

**Cost.** One more small object for each value that is replaced.
