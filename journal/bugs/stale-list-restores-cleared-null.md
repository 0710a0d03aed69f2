# stale-list-restores-cleared-null: a stale element brought back what had been set to null

**Status.** Fixed in 0.3.0. Release 0.2.0 has it.

**Found by** an independent check of [the rule for records that were read](../records-that-were-read.md).

**How it showed.** A newer program changed a leg's port, and set its hold to null. An older one put back the route, and the hold was back.

**Cause.** The stale leg was taken for a new one, and one that has only nulls may be dropped for another.

**Fix.** It may no longer be dropped for one that was read with newer data.

**Test.** `PutBackTest.aStaleElementDoesNotRefillWhatHasBeenSetToNull`.

**Cost.** To replace such an element by one from elsewhere takes two writes, which may be in one transaction.
