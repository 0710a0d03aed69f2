# tester-calls-4: a move that was called off said that the heap was full

**Status.** Fixed.

**Found by** a tester.

**How it showed.** A move to a shard with no majority, begun 2 s after another, threw `HeapFullException` on an empty heap.

**Cause.** The program takes a move that ends within 2.5 s for one that found no room. But the source called off every move to a silent shard, however young.

**Fix.** The source calls off no move until it has known of it for 3 s.

**Tests.** `RacesTest.t4AYoungMove...` fails without it.

**Cost.** Such an object stays frozen for its own 3 to 4 s, and not only for what is left of the oldest move's.
