# starved-leader-refuses-calls: a leader whose machine turns too slow keeps the lead while calls fail

**Status.** Open.

**Found by** [the run at full size](../time-at-full-size.md).

**How it shows.** Three times in five minutes, a host took 65 to 76% of a machine's time, and calls were refused as overloaded for up to 5 s. About 6,350 of 240 million failed so, a few of them at their deadline. Nothing is lost.
Each spell ended as the coordinator marked that node slow. One began just after the coordinator had changed.

**Cause.** The coordinator waits until a node has been slow for 10 s, so that short spells move no lead. A leader that can't keep up has a queue of seconds well before that, though its followers have time to spare.

**Tried.** Nothing yet. Programs now [bear a slow shard for longer](../slow-shards.md), which covers the shorter spells. The fix to try is that a leader hands over by itself once its queue has stood for a second while its loop lacks a core. It must not do so in a true overload, which would only move with it.

**Not traced.** The same run refused 142 calls of one planner in one second, 12 at a light load, and 812 while a restarted zone caught up. The bench names the shard only for a step's first few failures.

**Test.** `OverloadTest.aLeaderWhoseMachineTurnsTooSlowGivesWayBeforeCallsFail`, in the simulator.
