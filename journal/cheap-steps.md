# Four small changes before the new data path

**Decision.** All four are kept. Only always delivering shows in latency at four nodes.

Each build has the change in its row and those above. They ran in turn, three times, with `./driftwood bench --plain --orders-per-node 100000 --node-cores 0-7 --planner-cores 8-15 --rate 80000 --warm-up 17 --seconds 7`.
The host was disturbed in the first round. Every run exited with 0, and none missed a call.

| | commit | p50, ms | p99, ms | replans for a node's second of CPU, thousands | nodes' garbage, MB/s | disk bytes for a replan |
|---|---|---|---|---|---|---|
| before | `b22995f8` | 13.5, 3.2, 3.2 | 32.2, 5.7, 6.8 | 13.1, 14.1, 13.9 | 41, 69, 57 | 4,163 to 4,870 |
| [always deliver](deliver-or-write-first.md) | `119dbc69` | 2.6, 2.1, 2.4 | 5.4, 4.6, 5.6 | 12.6, 14.2, 13.7 | 67, 90, 90 | 5,575 to 5,799 |
| watches box no slot | `871445a2` | 3.5, 2.4, 2.0 | 12.1, 6.3, 7.1 | 13.2, 14.2, 13.9 | 56, 63, 62 | 5,614 to 5,733 |
| the map is searched by halves | `e8fc3198` | 3.8, 2.6, 1.9 | 9.5, 6.3, 4.2 | 12.0, 14.0, 14.0 | 53, 58, 63 | 5,276 to 5,617 |
| ([runs of cells](runs.md), still under the old commit) | `77bbf600` | 6.1, 3.1, 2.8 | 51.0, 7.8, 6.2 | 10.7, 12.8, 13.3 | 81, 66, 64 | 5,323 to 5,353 |
| the milestone in the header | `a1302b7a` | 2.2, 2.3, 2.9 | 5.9, 6.2, 6.7 | 12.3, 12.5, 12.6 | 62, 62, 69 | 5,278 to 5,776 |

- **Delivering** takes a quarter to a third off the median, where a spike had halved it. It costs about a sixth more bytes on the disk, since each remote object passes through two logs.
- **Not boxing** takes a sixth to a third off the nodes' garbage, and nothing that shows off their time.
- **The map's search and the header** are within the noise. Both are for large clusters, and were not timed there.
- Runs of cells made the old commit 5 to 11% dearer. They were built for the new one, and have not been timed against the table under that.
