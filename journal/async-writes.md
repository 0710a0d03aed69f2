# The loop submits its own writes

**Decision.** On Linux for x86-64, a loop hands the log's writes to the kernel's asynchronous I/O, and takes their completions through an eventfd among its sockets. Threads make every other write, and all of them on other systems.

## The problem

Each batch woke a thread, which slept in the write and again in the flush, and then woke the loop. So did each record of the log's end. At 100,000 replans a second that was about a sixth of the nodes' processor time.

## Options

| | |
|---|---|
| **Linux AIO,** through the JDK's foreign calls | One system call for a write, and none for a completion, since the ring is mapped. It needs direct I/O, which the log already uses |
| io_uring | It could link the record's write to the batch's, with no turn of the loop between. But containers forbid it by default, so most nodes would run the other path. Not built |
| a thread that spins | It takes the node's second core. Not built |

## Keeping the loop from waiting

`io_submit` blocks if a write grows its file, or if the device's queue is full. So every write has `RWF_NOWAIT`, and one that fails in any way is made again by the thread, which also has the words for the failure.
Opening a file can block too, so the thread does that, twice a second, which is how a deleted file is noticed. `AioQueue` has the steps.

The kernel can still block the loop while it updates a file's times, as on a frozen file system. The node then looks paused, and its groups elect other leaders. That was not tried.

Nothing is reordered that was not before: each of the log's two queues has one write in flight, and that is durable when it completes. So the simulated disk needed no change. The outside check's preloaded library sees `io_submit` too.

## What each change gains

`./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --rate 100000 --orders-per-node 100000 --warm-up 18 --seconds 10`, three times in turn, on a quiet machine with 32 cores.
The middle row is `24e6bb3d` without its call of `submitFrom`. The machine's cores include the planners' four, and the kernel's threads, which finish an asynchronous write.

| | disk bytes a replan | nodes' cores | the machine's cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| `857f45a6` | 4,976, 4,924, 5,015 | 6.14, 6.58, 6.05 | 9.6, 10.4, 9.7 | 2.2, 3.2, 2.6 | 5.6, 8.9, 5.9 |
| [the log written once](writing-once.md) | 3,608, 3,483, 3,584 | 6.24, 6.54, 6.65 | 9.7, 10.5, 10.6 | 2.5, 3.4, 3.3 | 5.6, 8.1, 8.6 |
| and by the loop, `24e6bb3d` | 3,887, 3,751, 3,689 | 5.33, 5.55, 5.39 | 9.3, 9.3, 9.6 | 2.5, 2.7, 3.0 | 6.8, 6.1, 8.2 |

Writing once takes 28% off the bytes, which in so short a run include the zeros that fill new segments. Its second sync adds 0.2 to 0.7 ms to the median. Submitting from the loop saves about 11 µs of a replan's 65, and wins most of that time back.
It also syncs more often, so there is more padding. Together, latency at this rate is within the range that it had, except that p99.9 was 10 to 18 ms against 9 to 14.

## A write that was confirmed beside a full disk

Under a load of 240, `BadDiskTest` once had a write confirmed with node 2 paused and node 1 unable to write. A short asynchronous write was suspected. But only a result of the whole length counts as
success, and node 1's log shows that its one failed write never succeeded afterwards. Node 2 led the shard. `SIGSTOP` goes to one thread, and the others run on until that one has had a core: for up to 8 ms, in a small
program beside 60 busy ones. So nodes 2 and 3 can rightly have confirmed the write. That is inferred, and the failure was not reproduced. `LocalCluster.pause` now waits until the process has stopped.
