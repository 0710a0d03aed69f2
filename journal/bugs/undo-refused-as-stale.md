# undo-refused-as-stale: some of an older program's undos were refused, which 0.2.0 stored

**Status.** Fixed, as far as it can be without [a loss](stale-record-passes-for-a-move.md). No release had it.

**Found by** an independent check of the fix of [java-read-record-undoes-newer-write](java-read-record-undoes-newer-write.md), which caused it.

**How it showed.** `WrongTypeException`, with no effect, for a record that has newer components. In Java: an undo with a record that was read by a peek, or by an old handle, or after a set through a bare handle, and one of a list's lookalikes in the place of another.
In Python: a put-back after an attempt that removed the key, and then failed or ran again.

**Cause.** The client refused a record that was put back over other newer data, unless it had seen this program put that there. It did not see these ways. Python noted a write at the call, and not at the commit.

**Tried.** Six such gaps were closed one by one, and the check found more.

**Fix.** Nothing notes the program's writes any more. [The rule](../records-that-were-read.md) goes by values, so an undo within a transaction is stored however its record was read, and a failed attempt leaves nothing behind.

**What stays refused.** An undo over other newer data that has been committed, and a lookalike in the place of another. Release 0.2.0 stored both, but its manual says that they fail, and the decision's file shows that neither can be told from a stale write.
Remove the value first. Outside a transaction the write that such an undo would take back is now refused itself, unless it was by a handle.

**Tests.** `PutBackTest.anUndoByAPeekIsStored` and `anUndoBringsBackTheRecordsOwnHoweverItWasRead`, and Python's `test_an_attempt_that_failed_has_no_bearing_on_a_put`.

**Cost.** See the decision.
