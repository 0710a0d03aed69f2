# Seeing what goes wrong at scale

**Decision.** Every process counts its relayed routes, their changes and its links' waits in line. `simulate --scale` prints those, can stall processes and restart nodes,
and keeps idle files compressed, so that 1,000 nodes fit in memory. No price and no routing rule changed.

**The problem.** [The run at full size](full-size.md#why-the-rate-is-missed) did 376,000 of 833,000 replans a second. Its likely cause, that programs leave their relays while
background links take the turns, had to be inferred from counts of packets. The simulator had no stalls, and ran out of heap before a cycle of 1,000 nodes had ended.

## What a wait is

A link already noted when it joined its line, and a first count used that. But that time is the loop's *previous* flush, which is right for choosing between two lines and wrong for a metric:
a loop that had slept for 50 ms would report a wait of 50 ms. So a link that may have to wait reads the clock as it joins. A near link never waits, reads no clock, and counts as a wait of zero.
A link that becomes urgent counts once in each line.

Only a node has an urgent line, since a link is urgent when a program is at its far end or waits for it. So a program publishes one figure.

## Fitting 1,000 nodes

| option | for | against |
|---|---|---|
| Files that keep no bytes. A study used these | Costs nothing | The scrubber must be switched off in production code, and a follower that falls behind the cache can't be served, so no stall may be long |
| Files on the real disk | Exact | Gigabytes for each simulated second, and I/O in the simulator |
| **Compress each file that has been idle for 100 ms** | Exact: a node can't tell | Some of the simulator's time, so only clusters of over 100 nodes do it |
