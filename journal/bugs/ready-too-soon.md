# ready-too-soon: `/ready` opened while shards were a voter short, so a rolling restart took them down

**Status.** Fixed.

**Found by** trying the product as a new user would.

**How it showed.** Four nodes got new disks in turn, each when the last one's `/ready` said 200. The first was away for just over `grace`. Its `/ready` opened after 3 s, with three of four
shards a voter short, and after the next node's turn two took no write.

**Cause.** A node judged only its own members. This one had none: they had been placed elsewhere, where the copies were still being made, and its empty disk had no trace of them.
An earlier fix covered a node that leaves a group, but only if it still has its copy.

**Fix.** `ReadinessGate`. Once a node that has started is up to date itself, it asks the coordinator until every open group has three voters or more, all up.

| option, on paper | |
|---|---|
| Ask only about the groups that the node had | Nobody knows them after a new disk and a new coordinator. And if another group is short, the next stop is just as unsafe |
| Shut `/ready` whenever a group is short | One failure would make every node unready, and a supervisor would take them all out of service |
| Wait for `settled` | That includes leaders' places and rebalancing, which can take hours and are no danger |
| Put the answer in each heartbeat's acknowledgement | The coordinator would look at every group for every heartbeat, for ever |

**Tests.** `ReadinessTest`, which catches the planted bug `ready-too-soon`. The simulator's wait for rest needs every gate to open.

**Cost.** Two small messages, in wire version 9. A node that restarts while another is down stays unready until that one is back or has been replaced.
