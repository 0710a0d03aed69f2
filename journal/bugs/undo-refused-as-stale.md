# undo-refused-as-stale: some of an older program's undos are refused, which 0.2.0 stored

**Status.** Open.

**Found by** an independent check of the fix of [java-read-record-undoes-newer-write](java-read-record-undoes-newer-write.md), which caused it.

**How it shows.** `WrongTypeException`, with no effect, for a record that has newer components. In Java: an undo with a record that was read by a peek, or by an old handle, or after a set through a bare handle, and one of a list's lookalikes in the place of another.
In Python: a put-back after an attempt that removed the key, and then failed or ran again.

**Cause.** The client refuses a record that is put back over other newer data, unless it has seen this program put that there. It does not see these ways. Python notes a write at the call, and not at the commit.

**Tried.** Six such gaps were closed one by one, and the check found more. The fix is kept, since an error is better than the silent loss that it replaced.

**Test.** `PutBackTest.anUndoByAPeekIsStored`.
