# How much of the disk a busy node goes round

**Decision.** A member keeps half its state's size of log behind its checkpoint, and a small idle group lets go of old segments far sooner than a large one. A checkpoint is still due at three times the state.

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

More frequent checkpoints would bring it to about 8. They were not kept, since they take the nodes' processor time, and no gain was shown. That change is `cc4c4d66`.
