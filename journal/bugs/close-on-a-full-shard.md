# close-on-a-full-shard: `close` can wait for ever for room that only the closing program holds

**Status.** Fixed, by [keeping a message in its channel until it is acknowledged](../message-leases.md). A release needs no room, and `close` waits for at most three seconds.
`CloseOnAFullShardTest` passes, and now also receives all eight messages afterwards.

The rest of this page is of the earlier design, in which a take unlinked the message.

**Found by** a tester, on real processes.

**How it showed.** A program had six messages of 1 MB in hand, each pointing to an object. It filled their shard with objects that only an open scope of its own held, and called `close`. Four went back.
The close was still trying the other two after 75 s, and the shard stayed full for everybody. With the scope closed first, it took 3 s.

**Cause.** A close waits for messages that point to objects, and lets go of the program's handles only afterwards. A put-back may overdraw a shard by a sixteenth, at most 16 MiB, and these needed more.

**Fix.** None yet. Two were considered, and neither was tried:

- To give up when the shard is full loses what the messages point to, even where the room would have come. That is worse than the wait.
- To let go of the scopes' handles first is the right fix. But other threads' calls go on while a client closes, and could then store a reference to what has been freed. So every scope must be shut, and its calls
  ended, while the put-backs and the collector's reports go on. That is a new state of the client, and a mistake in it frees live objects.

Close the scopes before the client. To close them from another thread ends the wait too.

**Tests.** `CloseOnAFullShardTest` is expected to fail.

**Cost.** None.
