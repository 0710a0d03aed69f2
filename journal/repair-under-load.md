# Replication at 80 MB a second for each shard

**Decision.** Checkpoints are written in slices that follow the log's growth, and a follower copies and packs them on its second thread. A leader's and a follower's windows are two to four times as wide.
**The aim for a restart is missed:** no call fails, but p99 is not under 20 ms throughout.

## Work that was done a slice a turn

A busy node has few turns, and long ones. Four limits were set for each turn or round trip, when a shard logged a third as much. These are sums, for 380,000 replans a second on four nodes, turns of 2 ms and commits of 6:

| | allowed | needed | now |
|---|---|---|---|
| a checkpoint's chunks | one of 16 KB a turn: 8 MB/s | 80 MB/s | as many as the log's growth calls for, up to 16 |
| entries in flight | eight of 64 KB: 85 MB/s, and none to spare after a stall | 80 | 32 full ones, or 2 MB |
| appends to a voter | one of 128 KB a turn: 64 MB/s | 80 | two |
| entries for a follower's second thread | 128 KB a turn: 64 MB/s | 80 | 512 KB |

Checkpoints that fall behind let the log grow without end. `LongTurnsTest` shows that, and fails with one chunk a turn.

Three runs of each in turn, on a quiet machine, with `--plain --node-cores 0-7 --planner-cores 8-15 --orders-per-node 100000`. The start is `a15c56cc`. Both changes were timed together, and neither alone.

| | p50 at 220,000 a second, ms | p99 there | thousands done, of 360,000 offered |
|---|---|---|---|
| before | 8.4, 3.6, 3.3 | 88, 14, 10 | 225, 323, 270 |
| after | 4.9, 3.5, 3.1 | 23, 10, 11 | 230, 320, 356 |

**That gain is within the noise.** The guess was that these limits already held the rate down. But the nodes used only six of their eight cores, a node's files came to 2 GB either way, and in the worst runs the planners were the busier. The changes stay, since the limits would bind next.

## One node killed and restarted

The same three runs went on at 155,000 a second, which is 70% of 220,000, with `--kill-at 2 --restart-at 6`. No call was missed in any. Each cell is the range of the seconds' p99, in ms.

| | first run | second | third |
|---|---|---|---|
| the two seconds after the kill | 372, 328 | 197, 18 | 214, 20 |
| from then until the lead is handed back, 15 to 18 s later | 9 to 84 | 7 to 21 | 7 to 48 |
| **the worst second of the hand-back** | **718** | **180** | **163** |
| afterwards | 6 to 21 | 4 to 15 | 5 to 13 |

Both peaks seem to be the JIT's. On a crowded machine, with `-Xlog:deoptimization`:

- In the second of the kill, the survivors threw away 50 to 100 compiled methods, and 60 more when the node came back. Nearly all were of Netty, `transport` and `raft`, at branches that had never been taken.
- The restarted node has only followed, so it has never served a read or a mark. In the second that it took the lead it threw away 65, and it needed about 4 s of the JIT's time in the seconds around.

| tried | result |
|---|---|
| Keeping those packages from the optimizing compiler, by a file of directives | About a third fewer methods were thrown away, but the loop took 13 to 40% more time outside the kernel. It was never committed |

Not tried: for some seconds before it hands over, the leader could pass a share of its reads to its successor, which would run them and drop the answers. That is the next step, since only running the code warms it.
A leader that feeds a laggard from its disk also reads the other groups' records in between, which is three times the bytes that it needs.
