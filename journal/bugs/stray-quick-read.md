# stray-quick-read: one quick read made a program take its own queue for a slow disk

**Status.** Fixed.

**Found by** the simulator.

**How it showed.** As an overload of the nodes began, refusals came only after 3.4 s, and 17,738 replans were done in the first three seconds.
`OverloadTest` asks for 19,200. Three seeds in 16 fell short, and one in 16 at `981b48cd`.

**Cause.** `AdmissionQueue` widens its window when writes are slow and reads are quick, and it judged reads by the quickest. A few slip through even a leader
that is full. The window then became twice the program's own queue, again and again: 4,263 requests, where 90 were right.
[busy-loop-window](busy-loop-window.md) was the same mistake, mended only for a full loop.

**Fix.** Most of the interval's reads must have been quick. (It now goes by their mean: see [false-overload](false-overload.md).)

**Tests.** `AdmissionQueueTest.aFewQuickReadsAreNoSignOfASlowDisk`, and `OverloadTest`, unchanged. Both fail without the fix. In seeds 1 to 30, the least is now 20,831.

**Cost.** None found.
