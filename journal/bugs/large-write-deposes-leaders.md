# large-write-deposes-leaders: on a narrow link, one large write causes elections in every group of its node

**Status.** Open.

**Found by** an independent check at the limits of size and load, at `6d3f2db9`.

**How it shows.** With links of 40 Mbit/s, one write of 2 MB caused 12 elections and took 5.3 s, and adds on other shards waited up to 0.75 s. The same bytes in objects of 50 KB caused none. At 100 Mbit/s there were about none. Nothing is lost.

**Cause** (from reading). An entry is never split, and every group's heartbeats between two nodes wait behind it on their one connection. A follower counts only a whole frame as word from its leader. Whoever wins sends the entry again, and is deposed in turn.

**What is left to try.** No fix has been tried. Send a large entry in pieces, as a snapshot is, or count bytes that are arriving from the leader's node as its heartbeat.

**Test.** `NarrowLinksTest.oneLargeObjectDeposesNoLeader` is expected to fail.
