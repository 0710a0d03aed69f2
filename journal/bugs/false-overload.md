# false-overload: a cluster that had only become slow was taken for a full one

**Status.** Fixed.

**Found by** torture, seed 185006 at `20b36c14`, on 8 crowded cores; and then the simulator.

**How it showed.** Promise 13 broke with 4,477 refusals, nearly all as an overload and before the first restart. That record was not kept, so its cause is not proved.
The simulator shows the same with torture's probe alone, 1,500 plain calls a second, once frames take up to 20 ms and syncs 200. Thousands of calls are refused in 12 s,
and none is if nothing is held back. [stray-quick-read](stray-quick-read.md) was not the cause: it shows with that fix and without, and that fix only narrows the window.

**Cause.** `AdmissionQueue` made the queue for which it then refused calls, in three ways.

- Writes that take over 100 ms can all span an interval. The window was then sized for a read's round trip, and stayed so.
- It had two guards against taking its own queue for a slow disk. One forbade a wider window whenever the loop was half busy, though its reads were quick.
- Once it was shedding, the window went by the least round trip that there had ever been. If the network had become slow, too little got through for the overload ever to end.

**Fix.** An interval lasts until a write has been answered, if any is awaited. One test replaces both guards: the mean read is under 20 ms, and under a third of the least write.
And the window always has room for the rate that was usual before the queue, at the round trip that was found with the least window.

**Tests.** `SlowClusterTest`, all of which fails without the fix. `OverloadTest`, unchanged. In `AdmissionQueueTest`, a full loop is now shown by its reads, three in four of which take a turn,
since the queue no longer looks at the loop's clock.

**What is left.** Two things can't be told from an overload, and are [refused as one](../../docs/coding/errors.md#overload). At 24,000 calls a second, a network that becomes a hundred times slower costs 15,000 to 23,000 refusals, once.
Before, 81,000 of the next 120,000 calls were refused, and that went on. And a program whose own turns take up to 100 ms has a quarter or so of the probe's calls refused, for as long as they do.

**Cost.** None found. Where many programs overload the nodes, each may keep more in flight, and in `OverloadTest`'s scenes their waits are as before. No change of format.
