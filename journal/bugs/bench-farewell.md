# bench-farewell: a planner of the benchmark could fail as it left

**Status.** Fixed.

**Found by** `BenchTest`, once, on crowded cores.

**How it showed.** The run was right, and a planner exited with 1 and a `ClosedException`.

**Cause.** The benchmark's own mistake. A worker closes the scope that holds its channel as it leaves. It expected a waiting receive to fail for that,
but not the next one, begun because a message came at that moment.

**Fix.** Either ends the loop.

**Tests.** None shows it at will: the window is between two closes in one thread. `BenchTest` is unchanged.

**Cost.** None.
