# slow-search-after-loss: after one forced recovery, long searches of an index in a transaction were refused for good

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A shard with no data was forced on. A map that was made afterwards had 3,000 entries and ten writes a second. A transaction that found them all by an index was refused 8 times in 8. With no forcing it took 0.1 to 0.7 s.

**Cause.** After a loss, `find` checks each entry against the map ([tester-forced-4](tester-forced-4.md)). It waited for each answer before it asked for the next, so an attempt outlasted its turn, and always met a write.

**Fix.** It asks about all the entries of a leaf at once. The check is the same, and an entry that differs is still looked at again in a transaction, when the stream comes to it.

**Tests.** `DamagedMapTest.aSearchChecksALeafsEntriesAllAtOnce` fails without the fix. In the tester's script, 8 searches in 8 now succeed, in 0.7 to 3.1 s on a machine that was overloaded.

**Cost.** After a loss, a search that is left early has checked up to 63 entries for nothing. The request for each entry remains, in maps that are made after the loss too. So a search that only just fits in its turn without a loss can still be refused after one.
