# slow-leader-refuses-calls: a leader that turns slow, but is not starved, keeps the lead while calls fail

**Status.** Open.

**Found by** a second reading of the test of [starved-leader-refuses-calls](starved-leader-refuses-calls.md). That fix changed its scene, and the old scene still fails.

**How it shows.** In the simulator, one leader of eight takes 500 times as long over each request, and 1,100 replans are refused or fail in 8 s. Nothing is lost. It has not been tried on real processes.

**Cause.** A node is marked at once only if its loop had work and was not run. A slow core gives no such sign, and nor does a guest that counts stolen time as its own. Those are marked after 10 s.

**Tried.** To judge by the queue alone was weighed for that bug, and rejected: calls that have become costlier look the same, and would take their queue to the next leader.
A fixed piece of work, timed now and then on each node, could tell the two apart. That has not been built.

**Test.** `OverloadTest.soDoesOneThatIsAsSlowWithNoSignOfIt` is expected to fail.
