# queued-moves: on a slow network, migrations of one object wait for each other for over a second

**Status.** Open. It breaks promise 7.

**Found by** the simulator, in `PauseTest`'s scene with other seeds.

**How it showed.** With frames of up to 20 ms and a node paused, a migration that was behind three others of the same object took 1,051 ms. That was one seed in 6,000.
Shorter chains are many of the 21 seeds in 6,000 that are over the test's 580 ms.

**Cause.** An object makes one move at a time, and can't leave its new place until the way from its home is short and the copy is unpinned (T4). That is up to six passes through logs, or about
250 ms on such a network. A paused node adds its election, of about 400 ms, to all that wait.

**Fix.** None. [slow-failover](slow-failover.md) has the trips that were saved, and those that gained nothing. To begin a move before the last has ended would let the chain of forwarders grow,
and for any length of move there is a number of them that is too many.

**Tests.** `QueuedMovesTest` passes with one move, and is expected to fail with five.

**Cost.** None.
