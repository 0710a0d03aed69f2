# silent-restore: a program that was left running through a restore was never told why it was refused

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Its calls were refused with "shard 1 is out of reach" for as long as anyone watched, and its log stayed empty.

**Cause.** The client logs an error when a node sends it the map of another cluster. But the restored cluster hangs up on the program's key, before it has sent that.

**Fix.** A node now gives its cluster's id in [its welcome](../seeds.md), so the probe that follows has been deleted. Nodes of `d0293a16` give none, and a program that meets only those is not told.

While the coordinator has been silent for over 5 s, `ReplacementCheck` asks one node every 5 s for its map, on a connection that has no key. If that is of another cluster, the error is logged,
and "out of reach" goes on to say so, until the program's own coordinator answers. Only the words change: the program still keeps to its own cluster, which may come back.

**Test.** `RejoinTest.aProgramWhoseClusterHasBeenReplacedIsToldSo`, which fails without the fix.

**Cost.** While a program can't hear the directory, it has one more thread, and opens one more connection every 5 s. It is told after 8 to 13 s, or later if some of the addresses in its map are silent.
