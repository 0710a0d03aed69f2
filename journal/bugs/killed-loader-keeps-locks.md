# killed-loader-keeps-locks: the locks of a killed program lasted for seconds if it had a backlog

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A loader kept 50,000 transfers over two shards in flight, and was killed. Another program's reads of those accounts waited for 1.3 to 2.9 s. With 200 in flight, the longest wait was 287 ms.

**Cause.** `Committer.patienceMs` asked for three times the latest first rounds, up to 8 s. A round includes the wait in the program's own queue.

**Fix.** Slow rounds earn at most 500 ms. More takes an attempt that really was aborted.

**Test.** `OthersLocksTest.soTheyAreIfItHasABacklog`. It reads the patience in each prepare, since the wait after one kill depends on its moment.

**Cost.** A program whose locks really must last over 500 ms loses an attempt or two before it has learnt that.
