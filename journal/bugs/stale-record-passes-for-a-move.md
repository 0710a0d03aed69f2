# stale-record-passes-for-a-move: a record that an older program stores somewhere else can still undo a newer write

**Status.** Open.

**Found by** an independent check, as what the fix of [java-read-record-undoes-newer-write](java-read-record-undoes-newer-write.md) leaves. Release 0.2.0 has it.

**How it shows.** An older program reads an order by a root's or a field's handle. A newer one replaces the order, changing both the cargo's weight and its hazard, which the older can't see. The older stores a new order with the very cargo that it had read, and the first hazard is back, with no error.
A record that was read under another key replaces the newer data in the same way. In Python, an instance that is put back after a whole dict keeps that dict's components.

**Cause.** The client knows where a record was read only if that was in a collection. Any other record that looks different from what it replaces is taken for half of a swap, which must replace the value whole.

**Tried.** To refuse them all broke swaps, and to keep what is stored gave records each other's data. The first bug's file has both. What is left to try is that a decoded handle remembers its holder, which every read would pay for.

**Test.** `PutBackTest.andOverASuccessorThatLooksDifferent`.
