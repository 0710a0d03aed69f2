# collector-1: live objects were freed, with no fault

**Status.** Fixed.

**Found by** review, and by the check from outside.

**How it showed.** A replan kept the old plan's shipment and dropped the plan. Later a program followed root, order, plan, shipment, and got
`FreedException`. On three nodes it took under 30 s, and `status` showed nothing.

**Cause.** A local trace is a snapshot at the beginning, and is right only if it hears of every edge that goes. A sweep freed objects and
told nobody. When a whole cycle passed during one local trace, the trace came to an empty slot, and freed what only that slot had led to. No
check saw it, because our replan keeps nothing and our heaps were too small for a local trace to outlast a cycle.

**Fix.** Rule L6, with its argument in docs/collector.md. `EdgeWriter` is now the only class that may set a reference, replace an image or
free an object, and it tells both traces. `ArchitectureTest` holds the code to that. One seed in ten relinks long-lived trees while traces
crawl, and the simulator's summary counts the sweeps that come under a local trace.

**Tests.** `SweepUnderLocalTraceTest`, in three forms, and the planted bug `sweep-unseen-by-local-trace`, which the simulator catches, and torture's `large-heap` too.

**Cost.** While a local trace runs, a leader reads the fields of each object that a sweep frees. Not timed by itself.
