# killed-loader-keeps-locks: the locks of a killed program last for seconds if it had a backlog

**Status.** Open.

**Found by** an independent check.

**How it showed.** A loader kept 50,000 transfers over two shards in flight, and was killed. Another program's reads of those accounts waited for 1.3 to 2.9 s. With 200 in flight, the longest wait was 287 ms.

**Cause.** `Committer.patienceMs` asks for three times the latest first rounds, up to 8 s. A round is timed from when its request is made, so it includes the wait in the program's own queue.

**Fix.** None yet. Time a round from when its frame leaves, and keep that share of the patience under 1 s until an attempt really has been aborted. The test passed in a trial that capped it at 500 ms. That was not kept, since it was not measured whether a live loader's commits are then aborted while their decisions queue.

**Tests.** `OthersLocksTest.soTheyAreIfItHasABacklog`, which is expected to fail. It reads the patience in each prepare, since the wait after one kill depends on its moment. The one before it has 200 in flight, and passes.

**Cost.** None.
