# queued-moves: on a slow network, migrations of one object wait for each other for over a second

**Status.** Open. It breaks promise 7.

**Found by** the simulator, in `PauseTest`'s scene with other seeds.

**How it showed.** With frames of up to 20 ms and a node paused, a migration that was behind three others of the same object took 1,051 ms. That was one seed in 6,000.
Shorter chains are some of the 21 seeds in 6,000 that are [over the test's 580 ms](many-trips.md).

**Cause.** An object makes one move at a time, and can't leave its new place until the way from its home is short and the copy is unpinned (T4). That is up to six passes through logs, or about
250 ms on such a network. A paused node adds its election, of about 400 ms, to all that wait.

**Fix.** None. [slow-failover](slow-failover.md) has the trips that were saved, and those that gained nothing. To begin a move before the last has ended would let the chain of forwarders grow,
and for any length of move there is a number of them that is too many.

One fix was built, worked, and was not kept. A call that waited noted where it found the object. At the third place, another move had begun and ended during the call, which then counted as made just before that one, and returned.

| five programs, one object, a node paused | median | over 1 s |
|---|---|---|
| 5 moves, as it is | 1,094 ms | 57 seeds of 90 |
| 20 moves, as it is | 1,817 ms | 90 of 90 |
| 20 moves, with that | 706 ms | none of 600; the longest took 843 |

But such a call succeeds even if its destination is down or full. That is [rivals-move](rivals-move.md) again, and a wrong answer is worse than a wait. Asking the destination first would show that it serves, but not that it has room.

**Tests.** `QueuedMovesTest` passes with one move, and is expected to fail with five.

**Cost.** None.
