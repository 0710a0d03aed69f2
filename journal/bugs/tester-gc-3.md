# tester-gc-3: a shard with a very slow log kept garbage from being collected anywhere

**Status.** Fixed.

**Found by** a tester

**How it showed.** Two of a shard's disks took 3.5 s for each write. No full cycle ended, partial ones freed next to nothing, and healthy
shards filled up.

**Cause.** Each late answer ended the shard's absence. The next cycle was full, waited for it, and was abandoned, and a new boundary made
everything old.

**Fix.** Only an answer that was logged in time ends the absence.

**Tests.** `StuckLogTest.aVerySlowLogStaysAbsentUntilItIsQuick` fails without the fix. The tester's script now exits with 0.

**Cost.** Older garbage waits for as long as that log takes over two seconds, as it does for a shard that is down.
