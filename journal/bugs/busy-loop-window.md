# busy-loop-window: a program took its own long turns for a slow disk

**Status.** Fixed.

**Found by** the simulator.

**How it showed.** As an overload of the planners began, refusals took 66 to 85 ms in about one schedule in twelve. `OverloadTest` allows
50.

**Cause.** `AdmissionQueue` widens its window when writes are slow and reads are quick, since one sync serves any number of writes. On a
full loop every write takes two turns, and now and then one read slips between two. The window tripled, and so did the turns, for which a
refusal waits.

**Fix.** It draws that conclusion only if the loop was idle for half of the interval. (It now goes by the mean read: see [false-overload](false-overload.md).)

**Tests.** `AdmissionQueueTest`. `OverloadTest`, unchanged. In the onset of `soDoPlanners`, seeds 1 to 12 had a p99 of 27 to 73 ms, and
seeds 1 to 60 now have 25 to 29.

**Cost.** None found.
