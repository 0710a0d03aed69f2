# large-write-deposes-leaders: on a narrow link, one large write causes elections in every group of its node

**Status.** Fixed.

**Found by** an independent check at the limits of size and load, at `6d3f2db9`.

**How it showed.** With links of 40 Mbit/s, one write of 2 MB caused 12 elections and took 5.3 s. The same bytes in objects of 50 KB caused none. Nothing was lost.

**Cause.** An entry is never split, and every group's heartbeats and answers between two nodes wait behind it on their one connection. Only a whole frame counted as word from a node. Whoever won sent the entry again, and was deposed in turn.

**Fix.** While a frame of any kind is slow to arrive from a node, the transport says so every 50 ms. A follower of that node's does not count the time as silence, and answers unasked. A leader does not count that node's silence against its majority.
Both end 30 election timeouts after the member itself was last heard, since other groups' frames could go on for ever. No format changed, and no safety rule rests on it.

Three nodes in a network namespace, with 20 Mbit/s each way between any two, and one write of 2 MB to each shard:

| | elections | each write, s |
|---|--:|---|
| before, twice | 50; 72 | 4.9 to 17.7 |
| after | 0 | 2.4 to 2.5 |

**Weighed.** To send an entry in pieces would need a new message and a window of its own, and would leave migrations and deliveries to do the same harm.

**Cost, and what is left.** Other shards' calls still wait while the frame crosses. If a member stops and its node goes on sending large frames over such a link, it is replaced after up to 9 s.

**Tests.** `NarrowLinksTest`, and `EventLoopTest.aNodeIsToldWhoseFrameIsSlowToArrive`. The first test wrote zeros, which pack to nothing, so all that it showed was the simulator's way of passing the program's frame as one lump.
It now writes noise, and the simulator sends a large frame to a node a window at a time, as TCP does.
