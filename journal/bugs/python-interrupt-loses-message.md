# python-interrupt-loses-message: half of the interrupted receives lost their message

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** An only consumer caught `KeyboardInterrupt` and went on. Sixteen interrupts lost seven messages.

**Cause.** `scope.receive` waited for its acknowledgement before it returned.

**Fix.** The verdict is the last step, and is not waited for. That still left the write to the pipe, after which Python would run a pending handler. It does so after a call, but not after a step of an iterator, nor on a return. So the write is such a step.
An interrupt anywhere else in a receive ends the gateway, and the message goes back. An interrupted write gets a note that it may have taken effect.

What the caller does with the result is its own. If it has cancelled the `asyncio` task that waits for the thread, nothing tells the receive, which is [cancelled-task-drops-message](cancelled-task-drops-message.md).

**Tests.** `test_an_interrupt_at_any_point_of_a_receive_leaves_its_message`, which raises at nine of the points where a handler can run, the last four among them.

**Cost.** None. A receive no longer waits for a commit.
