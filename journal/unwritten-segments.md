# A busy log does not fill its new segments with zeros

**Decision.** A log that writes over 20 MB/s gets a new segment's blocks from `fallocate`, and a quieter one still fills them with zeros. Until the log has gone round once, that takes 1,300 bytes off a replan's 3,100.
Afterwards it changes nothing.

## The problem

Runs of the plain replan met stalls of the disk whichever the build. [Probes](time-on-eight-cores.md) counted each write by its kind, in ten runs on a quiet EPYC, on disk.

| bytes for a replan, on four nodes | |
|---|--:|
| its entry, once and unpacked | 670 |
| the log, packed, on three members | 1,300 |
| padding | 60 |
| records of the log's end | 120 |
| checkpoints | 250 to 400 |
| zeros, in the first 25 s at 280,000 a second | up to 1,300 |

In four of those runs a sync took 5 to 30 ms for 8 s or more. Each such spell began when the zeros had brought the four nodes to about 600 MB/s or more, and in each the disk then took **515 to 590 MB/s,** whatever
the mixture. So it is a limit on bytes, somewhere below the virtual machine. It comes and goes: other runs wrote 850 MB/s for 8 s with syncs of 0.4 ms. One spell ended with the zeros, which left 510 MB/s, and two when the rate was lowered. At 340,000 a second one never ended.

Checkpoints and padding were not the cause. Nor was the file system, which has no journal there. Single syncs of 16 to 90 ms also come from about the 30th second on, with no zeros near. Those fit a host that writes back its cache, and were not explained.

## Options

A batch of 48 KB and a record of 4 KB together, with `O_DIRECT`, `O_DSYNC` and asynchronous I/O. Medians of 340 in turn, in µs, from two runs on a shared Xeon:

| the segment | submitting | until both are durable | |
|---|--:|--:|---|
| full of zeros | 34, 39 | 236, 267 | the best, if the bytes are free |
| **from `fallocate`** | 38, 47 | 304, 347 | the loop can still submit it |
| growing | 351, 370 | 353, 375 | it blocks, so it needs a thread, on the core that followers and marks need |

A file system with a journal pays more for the first write to a block, which is why a quiet log keeps the zeros. Where `fallocate` fails, or the `disk` setting has no room to spare, a busy one does too.

## Not built

| | |
|---|---|
| One `io_submit` for a batch and the last one's record | It saved 5 µs of 36 in the same runs, which is under 1% of a loop |
| A compressor | [Deflate](disk-bytes.md#smaller-entries) would save a sixth, for 40 µs a replan, and LZ4 nothing |
| Rarer checkpoints | Half as often saves a tenth of the bytes, and doubles [what a restart replays](restart-at-the-peak.md) |

**What is left** is about 1,800 bytes, of which 1,300 are the three copies. Under that limit four nodes on one disk can't pass 300,000 replans a second.
