# Why four nodes stall on one disk

**Decision.** New segments are still filled with zeros. Taking their blocks from `fallocate` (`31066c54`) removed two fifths of the bytes that a growing log writes, and **no stall.** It also makes each sync slower, so it was taken out again.
The limit seems to be on blocks that have not been written lately, and not on bytes. So what is left to try is a smaller [footprint](disk-footprint.md).

## The problem

Runs of the plain replan met stalls of the disk whichever the build. [Probes](time-on-eight-cores.md) counted each write by its kind, in ten runs on a virtual machine with an EPYC.

| bytes for a replan, on four nodes | |
|---|--:|
| its entry, once and unpacked | 670 |
| the log, packed, on three members | 1,300 |
| padding | 60 |
| records of the log's end | 120 |
| checkpoints | 250 to 400 |
| zeros, in the first 25 s at 280,000 a second | up to 1,300 |

In four of those runs every sync took 5 to 30 ms for 8 s or more. Each such spell began 15 to 17 s into the load, when the files had reached an estimated 6 GB. Other runs wrote 850 MB/s for 8 s, and reached their full size, with syncs of 0.4 ms.
Single syncs of 16 to 90 ms also come from about the 30th second on. The file system has no journal there, so it is not that.

## The wrong guess

During a spell the disk took 515 to 590 MB/s, whatever the mixture. So I took it for a limit on bytes, and had a log of over 20 MB/s do without the zeros. Two runs on another such machine, which was less quiet, then both met a spell:

| MB/s, in each 4 s of a spell | all bytes | without the zeros |
|---|---|---|
| with zeros | 515 to 590 | 380 to 490 |
| with `fallocate` | 380 to 510 | the same |

So the zeros had been free. That fits a host that keeps our writes in its own cache, writes that back at about 450 MB/s, and holds us to that pace once too much of it is dirty. A block that is written twice within a second is written back once.
It also fits a host that is slow to give our disk new blocks. Neither can be seen from inside. [Another six runs](scanning-off-the-loop.md#measured) with `fallocate` had a sync of 35 ms or more in four.

## What `fallocate` costs

A batch of 48 KB and a record of 4 KB together, with `O_DIRECT`, `O_DSYNC` and asynchronous I/O. Medians of 340 in turn, in µs, from two runs on a shared Xeon:

| the segment | submitting | until both are durable | |
|---|--:|--:|---|
| full of zeros | 34, 39 | 236, 267 | |
| from `fallocate` | 38, 47 | 304, 347 | the loop can still submit it |
| growing | 351, 370 | 353, 375 | it blocks, so it needs a thread |

It is worth trying again on a disk that does limit bytes, as those of clouds do. It gains only until the log has gone round once.

## Not built

| | |
|---|---|
| A checkpoint when the log equals the state, and not at three times that | By arithmetic the four nodes would go round 5 GB and not 12, and a restart would replay a third as much. But checkpoints would take three times their 3% of a loop, and [lengthen turns](time-on-eight-cores.md#what-stands-in-the-way) all the time. It was [built later](disk-footprint.md#a-checkpoint-when-the-log-equals-the-state), and came to 7 GB |
| One `io_submit` for a batch and the last one's record | It saved 5 µs of 36 in the runs above, which is under 1% of a loop |
| A compressor | [Deflate](disk-bytes.md#smaller-entries) would save a sixth, for 40 µs a replan, and LZ4 nothing |

**While that limit holds, four nodes on one such disk can't pass about 280,000 replans a second,** which is 450 MB/s at 1,650 bytes each.
