# live-seed-refused: a program was refused once two of its three seeds had been forgotten

**Status.** Fixed. The fix below has since been replaced by [naming the cluster](../seeds.md).

**Found by** the simulator, and by an independent check.

**How it showed.** After a salvage without two of three seeds, neither a program nor `status` could connect.

**Cause.** The first fix of [stray-seed-takes-writes](stray-seed-takes-writes.md) took the live seed for a stray.

**Fix.** As many silent seeds are excused as the cluster has forgotten nodes.

**Test.** The simulator's seed 88, with `--only collections`.

**Cost.** A stray cluster that has forgotten nodes can still win.
