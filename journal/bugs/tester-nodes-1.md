# tester-nodes-1: a shard that could not log stopped all collection

**Status.** Fixed.

**Found by** a tester

**How it showed.** One of a shard's nodes was down, and another's disk failed. No cycle of any kind ended, and in 50 s healthy shards were
full of garbage. Had both nodes been killed, partial cycles would have gone on.

**Cause.** The leader stays, since confirming it needs no disk. It answered polls, and never BARRIER_ON, which is logged. Each answer to a
poll ended its silence, so it was never absent, and every cycle waited for it. The simulator's faults never left a shard with a leader and
no log for long.

**Fix.** Q1. Silence that begins with a command that must be logged ends only with an answer to such a command. A shard that has long owed
one is given something to log, twice a second. So is every shard of a stage that has lasted for two seconds, since marks and frees are
logged too.

**Tests.** `StuckLogTest` hangs two followers' disks in each of five phases. All five fail without the fix. The tester's script then exited with 0. [tester-gc-1](tester-gc-1.md), [2](tester-gc-2.md) and [3](tester-gc-3.md) were found by attacking this fix.

**Cost.** A small entry in each shard's log twice a second during a long mark or sweep. A majority of a shard's disks that stalls for over
two seconds in such a stage now abandons the cycle, as it did at its start. Not timed.
