# reads-behind-a-write: a program's reads waited for a stalled disk, behind its own writes

**Status.** Fixed.

**Found by** torture, seed 470102 at `ff8772ee`, as a break of promise 5.

**How it showed.** In a spell without faults, other work stalled the machine's disk for 325 ms. The probe's reads took 1 to 9 ms for the first 160 ms of that. Then its reads of all four shards
stopped together, until the disk came back, so that one waited 191 ms. No node had a turn of over 41 ms.

**Cause.** Reads and writes share a session's numbers, and nothing was sent once the unanswered frames spanned 63 of them. The probe sends each shard 375 frames a second, so that took 170 ms. A busy program gets there in about 10.
The bound exists because a shard keeps the results of 64 writes (M2). It keeps no result of a read.

Two wrong guesses came first: that the loop had blocked in submitting a write, which the nodes' longest turns rule out, and that reads waited for a program's report to be logged.

**Fix.** The window counts only writes, just as the shard does, and holds up only writes. A read still leaves client roots at the leader until the frames before it are resolved. Those have a bound of their own, past which they count as exported (L2).

**Tests.** `ReadsBesideWritesTest`, which catches the planted bugs `reads-behind-a-write` and `writes-far-ahead`.

**What is left.** While writes take over 20 ms each, all of a session's frames are paced, so a read can wait for a sixteenth of a write's time.

**Cost.** Not measured. It adds a number to each frame in the program's memory, and changes no format.
