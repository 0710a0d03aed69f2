# future-hangs-after-brief-oom: an asynchronous call can stay incomplete after the Java heap was full for a moment

**Status.** Open.

**Found by** reading what the fix of [transaction-hangs-after-brief-oom](transaction-hangs-after-brief-oom.md) leaves. It has not been seen with a real shortage.

**Cause.** The JDK drops a future's dependent that fails for lack of memory. A blocking call now times its own wait, but a future has no thread to do that. The same holds for the waits that have no deadline: `heap.await`, and the lanes of a
`load`, a `spread` or an index's build. All end with the client.

**Fix.** None was tried. A timer for each future that is handed out would be paid by every asynchronous call, and could be lost in the same way.

**Test.** `FailedLoopTest.andAnAsynchronousOne` is expected to fail.

**Cost.** None.
