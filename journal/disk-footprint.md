# How much of the disk a busy node goes round

**Decision.** A member keeps half its state's size of log behind its checkpoint, and a small idle group lets go of old segments far sooner than a large one. A checkpoint is due when the log equals the state, and groups that take turns share one spare file. Four nodes go round 7 GB, where they began with 16.

**The problem.** Probes of 4 s passed at 176,000 to 228,000 replans a second, and then nine full runs failed, down to 136,000. Three runs at `f62643b9` that printed each second showed why.
In its good seconds, 250,000 a second had a p99 of 8 to 12 ms. But in every run the disk's syncs took 7 to 137 ms for 10 to 20 s, whatever the rate, and then recovered. With the data in memory that never happened.

**The disk does that by itself.** Four plain writers, with `O_DIRECT` and `O_DSYNC`, wrote 600 MB/s in all, each round and round a file. These are single runs on a virtual machine that had other work.

| the files together | |
|---|---|
| 0.8, 2, 4.4 and 6.4 GB, for 15 to 45 s | a median of 0.3 to 0.8 ms in every second |
| 10.4 GB | the same for 31 s, and then mostly 12 to 30 ms for 24 s |
| 12 GB, written for the first time | about 400 MB/s, with writes of 40 ms |

It looks like the host's writing back of its own cache, which can't be seen from inside. Our four nodes, with 0.6 GB of live objects, went round 16 GB.

**The wrong guess** was that this was the log kept for laggards. Cutting that changed nothing. The directory's last entry was holding every later segment, until the log was twice what all the shards together need.
Until the log has gone round once, it also writes every segment twice, since it fills each with zeros first.

## What each change gains

`./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15`, with one step of 40 or 50 s, in turn, on a quiet machine. Two runs of the first pair had their cores taken by the host, and are left out.

| | replans a second | files after a minute, GB | disk bytes for a replan |
|---|--:|---|---|
| less log behind a checkpoint | 200,000 | 16.3, 16.8 | 2,899, 3,051 |
| and a checkpoint at 1.5 times the state, written faster | 200,000 | 11.8, 11.8 | 2,884, 2,892 |
| `0b0b3bfb` | 260,000 | 16.5, 16.4, 16.6 | 2,542, 2,500, 2,505 |
| **less log behind, and the directory lets go** | 260,000 | 12.1, 12.2, 12.1 | 2,136, 2,087, 2,053 |

**No run of these twelve met the stall,** with or without a change, so they don't show that it is cured. They were on other hosts than the first three. 12 GB is still over what this disk bore above.

More frequent checkpoints would bring it to about 8. They were not kept at first, since they take the nodes' processor time, and no gain was shown. That change is `cc4c4d66`.

## A checkpoint when the log equals the state

Stalls [went on spoiling](unwritten-segments.md) the steps from 310,000 up, and a restart replayed up to three times each state. So `99aa73e1` does three things, which were timed together:

- A checkpoint is due at the state's size, and not at three times that.
- It is written at 1.25 bytes for each of the log's, and not at 0.5, so that a node's three are done in that time.
- A group with no spare file takes another's. Large ones take turns, so a node has four such files, and not six. By their sizes, that is 0.9 GB of the 5 saved.

A leader still keeps nine times the state for a follower that is catching up. Three times might be less than is logged during a copy, which would then begin again.

Three runs of each in turn, on a quiet EPYC. The trial build always took the spare of the nearest size, even if the group had its own. The host took up to 1.8 s from steps of the third run of `2ded6fbb`. No answer was wrong.

```sh
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --step=rate=160000,warm-up=13,seconds=1 \
    --step=rate={250,280,310,340}000,warm-up=1,seconds=3 --rate 200000 --warm-up 2 --seconds 24 --kill-at 2 --restart-at 6
```

| | `2ded6fbb` | with it |
|---|---|---|
| files after the steps, GB | 13.4, 11.8, 12.2 | 7.1, 6.9, 6.8 |
| the slowest sync in the four steps, ms | 93, 6, 20 | 8, 5, 5 |
| p99 at 250,000, ms | 15.0, 8.6, 56 | 10.4, 10.6, 8.6 |
| at 280,000 | 421, 11.8, 43 | 19.4, 14.7, 9.6 |
| at 310,000 | calls missed, 13.3, 40 | 17.8, 11.7, 9.2 |
| at 340,000 | 216, 19.0, 101 | 60, 31, 13.0 |
| the nodes' busy cores at 250,000 | 6.5, 5.7, 5.1 | 6.3, 6.3, 6.4 |
| disk bytes for a replan, in the last trial | 1,909, 2,246, 1,556 | 2,576, 2,583, 2,637 |
| of the 20 seconds from 2 s after the kill, those with a p99 over 20 ms | 13, 11, 20 | 5, 4, 8 |
| the worst of them, ms | 82, 263, 153 | 37, 23, 39 |
| calls missed there | 0, 0, 19,625 | 0, 0, 0 |

**It seems to remove the stalls, and is no faster on a sound disk.** None of fifteen runs with it had a spell of slow syncs, though single ones took up to 23 ms. Against the old code's one clean run it writes a sixth more bytes, and takes
0.1 to 0.7 of a core more. 1.5 times the state was not run again. A node that is away for 7 s now mostly [needs a copy](restart-at-the-peak.md#with-more-frequent-checkpoints).

### The leader's own checkpoint

It is still written on the loop, now two and a half times as fast. To see whether that matters, `95086293` halved its pace there, and left a follower's. Three runs of each in turn, with 6 s at 300,000:

| | `99aa73e1` | at half the pace |
|---|---|---|
| p50, ms | 8.8, 5.8, 3.8 | 5.6, 3.8, 6.1 |
| p99, ms | 22.0, 16.4, 9.7 | 13.4, 10.5, 21.0 |
| files, GB | 7.2, 6.9, 6.8 | 7.8, 7.7, 7.2 |

That shows no gain, and was taken out. So the checkpoint was not moved to the second thread either, where it would share the heap's snapshot with the loop. The safe half of that is to lend only the packing, of chunks that the loop has copied.
