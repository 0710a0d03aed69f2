# capped-backlog-never-sheds: an overload that filled a client's queue was no longer shed

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With a deadline of 60 s and writes of 40 KB at five times the capacity, calls took 11.6 s throughout, and none was refused as an overload. No release had this.

**Cause.** The fix of [slow-taken-for-overload](slow-taken-for-overload.md) takes a backlog that has stopped growing for callers who wait. The queue's limit had stopped it.

**Fix.** A refusal at that limit counts as growth.

**Test.** `LongDeadlineTest.anOverloadThatFillsTheQueueIsStillShed`.

**Cost.** None.
