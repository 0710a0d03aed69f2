# A restart at 70% of the peak

**Decision.** Each node still leads one shard, so **the aim of a p99 under 20 ms from 2 s after a kill is missed.** One survivor leads two shards until the restarted node takes its own back, and that takes about half a minute.

**How we knew.** The [probes](time-on-eight-cores.md), at `90e1f76c` and 210,000 replans a second, with `--kill-at 2 --restart-at 6`. One run was on disk and one in memory.

| | on disk | in memory |
|---|---|---|
| each second's p99 from the kill, ms | 352, 1,036, 842, 66, 242, 167, and then 18 to 44 | 358, 117, 35, 172, and then 6 to 48 |
| turns of the node that leads two, 2 to 5 s after the kill; 11 to 15 s after, ms | 6.7; 2.4 | 2.5; 1.3 |
| turns of the other two | 0.2 to 0.3 | 0.2 |
| log that the restarted node had yet to apply, 7 to 11 s after its start | up to 870 MB | up to 1,100 MB |

- **The survivors are not overloaded. One is.** It does 140% of what it did at the peak, and each mark takes it over.
- **The lead is not taken back too soon,** but late. The node takes 4 s to start and read its log through. It then replays up to three times each shard's state, on its second core, where its JIT waits all the time and runs for a fifth of it.
  Meanwhile its leaders send it the 280 MB that each shard has logged, at 33 MB/s for each node.

## More shards

With three for each node, a dead node's could go to three survivors. One run each, killed at 210,000, and both spoiled by stalls of the disk:

| shards for each node | p50 and p99 at 150,000, ms | the survivors' turns, 2 to 8 s after the kill |
|---|---|---|
| 1 | 2.7 to 3.6, and 5 to 9, in six runs | 2.5 to 6.7 on one, and 0.2 |
| 2 | 4.1, 10 | 2.7, 1.5, 0.6 |
| 3 | 3.4, 8 | 1.5, 0.9, 0.5 |

Elections take no account of load, so three still did not spread evenly. They cost every replan something, to help in a rare quarter of a minute. `--shards-per-node` remains for those who want that.

## A quicker return

Two changes were tried together, and taken out. While a node led nothing, its JIT could use the loop's core too (the commit "Let the JIT share the loop's core while a node leads nothing"). And a learner was sent the log
twice as fast as it grew, so as to catch up in no longer than it had been away.

| | with them | without |
|---|---|---|
| seconds from its first turn until all three shards had it as a voter, at 70,000 a second on a very crowded machine | 19, 19 | 24, 18 |
| until the first did, at 227,000, with syncs of up to 99 and 77 ms | 23 | 23 |
| calls missed in those two runs | 781,825 | 8,838 |

So no gain was shown, and harm is not ruled out. The misses were not traced. Both runs had stalls of the disk, which the restarted node's writes add to. In both, that node stayed 650 to 780 MB behind for 10 s or more.

## With more frequent checkpoints

[A checkpoint when the log equals the state](disk-footprint.md#a-checkpoint-when-the-log-equals-the-state) shortened the replay. But the leaders have then mostly trimmed their logs by the time that the node is back, and send it copies.
In six runs at 200,000 those came 2.5 to 16 s after it became a learner, and in three of them one shard still had two voters when the run ended, 24 s or more after that.

Two causes were found by reading. A copy went at one chunk a turn, and the survivor that leads two has few turns. And a learner that was earlier in the turn could take all of the node's rate, while the one that waited for its copy fell further behind.
`7356a5d5` sends up to 16 chunks a turn, ahead of backlogs. It was not run in turn with the code before it. Beside it, `ca5873c0` tried again to send a learner the log twice as fast as it grows. Three runs of each in turn, on a quiet EPYC:

```sh
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --rate 200000 --warm-up 20 --seconds 32 --kill-at 2 --restart-at 6
```

| | `7356a5d5` | and twice as fast |
|---|---|---|
| from becoming a learner until its last copy is installed, s | 4.4, 2.7, 3.8 | 4.0, 3.6, 3.8 |
| until it votes in all three shards | 26, 24, 25 | 28, 24, 25 |
| p99 in the second of the kill, ms | 408, 589, 318 | 298, 153, 212 |
| of the 28 seconds from 2 s after the kill, those with a p99 over 20 ms | 19, 17, 11 | 9, 1, 9 |
| the worst of them, ms | 229, 767, 58 | 40, 22, 42 |
| calls missed | none | none |

**The second column looks better, and was taken out.** It is just as much better in the seconds before the restart, when the two builds do the same. So runs differ that much by themselves, or by their order, and the gain in
[the earlier table](disk-footprint.md#a-checkpoint-when-the-log-equals-the-state) may be partly of that kind. The node votes no sooner, which was the purpose. **My guess that the pace of sending held it back was wrong.**

Collection held a turn for at most 5.7 ms in these eighteen runs, twice over 5, and once in processor time. The 42 and 47 ms of [an overload from cold](scanning-off-the-loop.md#an-overload-from-cold) did not show, and remain untraced.

## What is left

[Later work](returning-node.md) traced the first two of these.

- The node takes 20 s from its last copy to its vote, however fast it is sent the log. By elimination that is its own reading back and applying, which were not profiled. Its three followers each read through the others' records,
  and share one core with the JIT and their own checkpoints, while the loop's core has little to do.
- The lead comes back to a JVM that has never served a read, which costs [a second](repair-under-load.md#one-node-killed-and-restarted) or two. Most of the runs above ended before that. In one that did not, two seconds had a p99 of about 300 ms.
- The survivor that leads two still marks and checkpoints at the usual pace. To [halve the checkpoint's](disk-footprint.md#the-leaders-own-checkpoint) changed nothing that showed. The mark's was not tried.
