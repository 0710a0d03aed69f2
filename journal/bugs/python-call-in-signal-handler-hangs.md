# python-call-in-signal-handler-hangs: a signal's handler that used the heap waited for ever

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** A handler of SIGTERM opened a scope while its thread was in `receive`. It still waited after 40 s, with a deadline of 5 s.

**Cause.** The interrupted frame was the one that read all answers. It might as well have held the lock for sending.

**Fix.** No call holds anything that another needs. A thread of the package's own reads the answers, and a request goes in parts that the pipe takes atomically. See [Python's values and calls](../python-by-declaration.md).

**Tests.** `test_a_handler_and_a_finalizer_may_call_in_the_middle_of_any_call`, which makes calls at every point of another.

**Cost.** Each call wakes one more thread: that entry has the times. A finalizer that runs on that thread, or as Python exits, gets a `ClosedError`.
