# lazy-follower-stays-behind: a follower that read its log from the disk applied it too slowly ever to catch up

**Status.** Fixed.

**Found by** seed 11013777, at `d0293a16`.

**How it showed.** With no program left, two followers had every entry, and stayed about 25 KB behind in applying them for 40 s.

**Cause.** A follower waits `lazyNs` before it gives less than 32 KiB to its second thread. A slice ends at the first entry that is not in memory. With a cache of 1 KiB, it applied one read-ahead of 8 entries in each 30 ms, while the collector logged 370 a second.
The lag could not pass 32 KiB, and production's cache is 16 MiB, so only the simulator's sizes showed it.

**Fix.** A follower whose last slice ended for the disk does not wait.

**Test.** `LazyFollowerTest`.

**Cost.** Not measured. It changes nothing while the entries are in the cache.
