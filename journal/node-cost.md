# A node's time for a replan

**Decision.** Make a busy loop's socket writes on another thread, log only the guards of commits that will lose, fetch whole cells, use huge pages, and make Java's collections rare.
**The aim of 12 µs is missed:** overloaded nodes took 20 to 26, and 18 to 23 after the first six changes.
With the rest, the changes to the client, and a smaller heap of orders, they take 15 to 17.

## Where the time went

This is a profile of three nodes of two cores at `f62643b9`, near their limit, on a crowded machine. Trust only the shares.

| on the loop | % | on the other core | % |
|---|--:|---|--:|
| sockets, three quarters of it writing | 13 | applying for followers | 24 |
| reads | 11 | the JIT, half a minute after the start | 7 |
| applying | 11 | checkpoints and zeros for new segments | 4 |
| marking | 6 | ZGC | 3 |
| submitting the log's writes | 4 | | |
| frames, copies, packing, checkpoints and the rest | 15 | | |

The loop was full while the other core was half idle. Under half of the loop's time was the shard's work, and within that no method has more than a few percent.

## Together

`./driftwood bench --plain --node-cores 0-7 --planner-cores 8-23 --dir /dev/shm/d --step rate=250000,warm-up=15,seconds=5 --step rate=340000,seconds=5 --rate 600000 --warm-up 1 --seconds 4`,
three times in turn, on a machine that ran nothing else. The data was in memory, so threads wrote the log.

| | before | the first five changes below | and the sending thread |
|---|---|---|---|
| p50 at 250,000, ms | 104, 5.3, 9.6 | 4.4, 4.8, 5.7 | 5.3, 3.9, 3.7 |
| p99 there | calls missed, 18, 610 | 18, 17, 21 | 45, 10.0, 9.7 |
| nodes' busy cores there | 7.8, 6.5, 6.9 | 6.2, 6.1, 6.5 | 7.6, 7.6, 7.6 |
| p50 at 340,000 | 340, 83, 137 | 159, 8.7, 126 | 44, 6.3, 5.2 |
| thousands done of 600 | 291, 278, 333 | 339, 352, 333 | 306, 384, 384 |
| nodes' µs for each of those | 25.5, 25.9, 19.5 | 20.3, 18.4, 20.3 | 23.0, 18.7, 18.4 |

Only the node with the busiest orders is saturated in those runs. The others fill their time with short turns, so the last row overstates what a replan needs. The collapses had [a cause of their own](finding-posts.md).

After all the changes, at `2776c494`, the next runs were on disk, with `--planner-cores 8-15 --orders-per-node 100000 --step rate=300000,warm-up=14,seconds=11 --rate 450000 --warm-up 1 --seconds 3`.
**The host took cores in the first two rounds, so only each cell's last figure is clean.**

| | as it is | with `--node-jvm=-Xms192m` | with `--tls` |
|---|---|---|---|
| p50 at 300,000, ms | 8.8, 15.5, 6.1 | 14.6, 8.2, 7.0 | 75, 17, 6.2 |
| p99 there | 40, 56, 17 | 78, 68, 19 | 587, 78, 24 |
| thousands done of 450 | 423, 381, 450 | 374, 398, 450 | 297, 435, 450 |
| nodes' µs for each of those | 16.0, 16.6, 15.3 | 17.6, 16.3, 14.8 | 20.4, 14.9, 14.7 |

At 450,000 the collector falls behind, and stored objects reach 1.6 to 2.4 times the live ones. So that rate is not shown to last, and its cost leaves out some marking.

## Each change

These figures are from a crowded machine, and only steered. Its speed drifts by half, so two builds of `ReplanCost 30` were run **on one core at the same time**, where they meet the same noise.

| | what it does | by itself |
|---|---|---|
| Fetch whole cells, `1fb5db6e` | One cell of 76 bytes in eight lies across three cache lines, and only two were fetched | In a bare loop, a cold object was read in 99 ns against 120 |
| Add to a program's roots in batches, `42647f6b` | Each reference was two unpredictable branches and a miss | With the change above, reading took 9 to 14% less. They were not timed apart |
| No garbage for a frame or a lease, `53eeaf02` | I twice trusted the JIT to remove a small record, and for a lease it did not | From about 350 bytes for a replan to 100 |
| Huge pages, `8e7d33cb` | A prefetch of a fresh page mapped the zero page, and the write then faulted again. A thread now faults in 8 MB ahead | In the bare loop, 2 to 10% off reading and 10 to 18% off writing. Faults had been 4% of `ReplanCost` |
| Likely losers, `7136f880` | See below | About a fifth of the log, by arithmetic. It costs the loop 1% |
| The sending thread, `d833508e` | See below | The last column above |
| A heap of 480 MB with `--loop-core` | Nearly every turn over 3 ms came with a collection. ZGC's pages took 120 of the 192 MB, for 47 MB of live data | From one collection in 3 to 10 s to none in a run of 30 s, for 290 MB |

## Commits that will lose

At Zipf 0.99 three commits in ten lose, and their six new objects went to three disks for nothing.

| | |
|---|---|
| Judge the guards on arrival | It takes cache misses, and finds only those whose winner has been applied already |
| Answer a conflict without the log | A frame's replies must be recorded (R5), and the supposed winner may yet fail |
| **Guess by a hash of the guard, and log the guards alone** | The guess touches no object, and the log still decides. A wrong one is answered BUSY |

A value that comes back, as a flag's does, makes wrong guesses. Each of those outweighs 256 conflicts, so a leader soon stops guessing under such a load.

## The sending thread

A write to a socket takes about 12 µs here, since on loopback it also runs the receiver's TCP and wakes it. A busy turn makes seven. Waking a thread costs as much as one.

- Netty closes a descriptor without warning, and its number may then become a file of the log. So the thread writes to a duplicate.
- The loop takes back whatever the thread has not begun, so it never waits for it.
- **It buys latency with processor time.** Shorter turns make more packets. When every turn of 100 µs lent its writes, both cores were nearly full at 250,000 a second. Now a turn must take 200 µs.
  In one pair on disk, that used 5.5 cores against 6.3 at 200,000, with a lower median, but the host was drifting.

This is also why [two loops lose on two cores](node-loops.md), as far as profiles can say. Over half of a loop's time is paid for each turn, and a second loop doubles the turns, logs and entries while the first keeps all the sockets.
Eight nodes divide the sockets too. The floor can afford a loop for each core because its turns are cheap.

## Tried, and not kept

| | |
|---|---|
| Spacing a busy node's turns by 220 µs, `fd77e28c` | The same 5.5 cores at 200,000, and a median of 4.3 ms against 3.2, in one clean pair |
| 24 entries in flight, for 8; starting the log's write before the turn's reads | Switched every 150 ms within one run, neither moved the time of a commit, which was 1.0 to 1.5 ms |
| Fetching three lines for the mark too | 8% slower. It needs only an object's first 44 bytes |
| The JIT's usual limits on inlining | 2 to 9% off applying and marking, and under 5% off reading. It would [warm up more slowly](warming-up.md) |

## What is left

The shard's own work is about 6 to 8 µs over three members, against the floor's 2, and is spread over checks that the floor does not make. The two submissions for each batch of the log are 6% of the loop.
TLS is about 7% of a node in a profile, and makes little garbage. Under an overload the nodes still make about 120 MB/s of it, probably in refusals that are thrown.
