# blocked-log-stops-node: a log that was not read stopped each node in turn

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** The readers of three nodes' standard error stalled, and the pipes filled. After one more program had connected, no shard took a write until they read again.

**Cause.** slf4j-simple writes on the thread that logs, which is the node's loop. A node that takes over logs that it leads, so failover spread the hang.

**Fix.** The commands log through Logback, and a node through its `AsyncAppender`, which is set never to block. Lines that don't fit are counted, and the count is logged before the next line that does. A node that stops, fails or cannot start waits up to two seconds for its last lines. Other commands still write at once, so that their lines stay in order with what they print. The format of a line and the documented property for the level are unchanged. Two lines that a client's transport logged on its loop now go through its queue of callbacks.

**Tests.** `LogsTest`.

**Cost.** Two more jars in a release, and one thread in a node. A node that is killed, or that the JVM ends for want of memory, loses the lines that were still in the queue. Of slf4j-simple's properties, only those for levels still have an effect.
