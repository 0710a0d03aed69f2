# unexplained-waits: with no fault, a call now and then waits over 5 ms

**Status.** Not fixed, and no test shows it. Promise 5 is not established. `KnownIssuesTest` does not count this entry, since it asks each open one for a test that always fails.

**Found by** torture, in its spells without faults.

**How it showed.** On uncrowded cores, a read of 6.5 ms in one hour, and one of 9.2 in another, against a median of 0.45. On crowded ones, calls with up to 237 ms that no control explained.
[The notes](../../results/torture-notes.md) have each run.

**Cause.** One is known. After a phase of ZGC, the first call of each compiled method patches it, and on a virtual processor without `SERIALIZE` that traps to the hypervisor.
It [slows a node's next turns](../entry-barriers.md) by 2 to 5 ms in all, and at worst 7. That it caused any one of torture's waits is likely, and not proved. Another was [reads-behind-a-write](reads-behind-a-write.md), which is fixed. A third is [the lock of the JIT's queue](../slices.md#waits-for-the-jit), while a node is warming up. The others are not traced.
In those of their spells whose nodes' accounts were read, no slice of Driftwood's own collector had used over 2 ms of processor time.

**Fix.** None that ends it. The Java heap is collected half as often, and a read goes round a follower that stands still. G1 was worse, and no option of the JVM turns the patching off.

**Tests.** None can be deterministic. The wait needs a request to come in the few milliseconds after such a phase, and its length depends on the processor, the hypervisor and what has been compiled. Most are under 5 ms.
A test of real processes would pass on most runs, and a `@KnownBug` test that passes fails the build. The simulator has no JVM, so a test there would only find the stall that it had put in itself, and would go on failing after any fix.
Torture measures it in every run, and [exits accordingly](../../torture/README.md).

**Cost.** 48 MB for each node.
