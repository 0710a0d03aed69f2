# A node that is slow, and not silent

**Decision.** The coordinator compares each node's late timers, sync times and round trips with the median. An outlier is marked in the map after 10 s, and then leads and relays only where no other node can.

**The problem.** A node that ran for 50 ms in every 250 never lost an election. It made p99 8 to 20 times as long, while `status` said that all was well.

| option | verdict |
|---|---|
| Leaders report how long each follower takes | It sees any cause. But an idle group has no samples, a slow leader blames its followers, and it can't say what to mend. Not built. |
| Change the shard's first node | `Place.on(node)` means the shards that a node should lead, and the planner would have to remember what to give back. Not built. |
| **Each node measures itself, and the map has a mark** | The placement does not change, so the lead goes back when the mark goes. |

An outlier takes at least 20 ms, and five times the median. A busy node's turns take a few milliseconds, so load alone does not mark it. The mark goes after 30 s of keeping up, and that doubles each time, up to 32 minutes.
So a node that is slow only while it leads is tried four times in ten minutes (`SlowNodeTest`). A new coordinator keeps the marks and forgets the doubling.

**Not seen:** a coordinator whose own network is slow, since every other node then looks equally far; and a node that is slow by less than 20 ms, which still spoils a p99 of 10.
