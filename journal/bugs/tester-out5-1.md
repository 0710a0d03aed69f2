# tester-out5-1: a close that gave up after 30 s lost what a message pointed to, or gave a message only to a handler that logs

**Status.** Fixed. If the program expires while it waits, that is [tester-out4-1](tester-out4-1.md).

**Found by** a tester, with the outside check.

**How it showed.** A program had a message in hand for a receive that was given up, and closed while the channel's shard was away for 40 s. It never expired. After 30 s `close` threw the message's longs and bytes, and the object
that only it pointed to was freed. At an exit with a default handler of uncaught exceptions, any message went to that handler and never came.

**Cause.** [cut-off-exit](cut-off-exit.md) let a close give up whenever some code of the program's would be given the exception. But the exception can't carry references, and most default handlers only log.

**Fix.** A close gives up on messages that may yet go back only if it can hand them whole to a caller. So with a caller it waits while any message in hand points to objects, and with none it waits for all, handler or not.
What ends the wait is as before: the messages are back, or never can be, or every node has refused the client or is of another cluster.

**Tests.** Two cases of `CloseInAnOutageTest` fail without it, and the third shows that a caller is still given a plain message after 30 s. On real processes the tester's script now finds the message and its object.

**Cost.** Availability: `close` can block for as long as the shard is out of reach, and so can the exit of a JVM that has a handler. It blocks for as long as the shard is too full, too ([close-on-a-full-shard](close-on-a-full-shard.md)). It logs a warning after 30 s. An interrupt does not end it, since an interrupted consumer is the likeliest to have
such a message. To kill the process then loses the messages, whose longs and bytes a caller or a handler used to be given. No format changes.
