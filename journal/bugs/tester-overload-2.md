# tester-overload-2: a network that slows in two steps is taken for an overload

**Status.** Open, but much narrower.

**Found by** a tester, on real processes. The fix of [tester-overload-1](tester-overload-1.md) made it rarer, and deeper.

**How it showed.** At 6,000 calls a second, frames came to take 30 ms, and then 100. In three runs of six, 96% of calls were refused for as long as
the load lasted.

**Cause.** The second step was taken for the window's own queue, and the usual rate was forgotten. That is learnt again only while no queue stands.

**Fix.** The rate is kept, and the round trip is found again with the least window. On real processes three programs of three were then well within 5
s. In the simulator, where each frame's delay is drawn, 2 to 4% of calls still fail, where 65 to 89% did. The likely cause is that the window goes by
the least round trip, and not the usual one. Nothing was tried for that.

**Tests.** `SlowClusterTest.mostOfItPasses...` fails without the fix. `SlowClusterTest.allOfIt` is expected to fail.

**Cost.** None in tester-overload-1's script: 207 ms, and 155 for its control.
