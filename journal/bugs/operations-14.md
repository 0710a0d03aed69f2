# operations-14: the balancers copied one member to and fro for ever

**Status.** Fixed.

**Found by** review.

**How it showed.** With eight equal nodes, and fixed sizes and rates, the plans repeated every four steps.

**Cause.** `LoadBalancer` judged by a rule of its own whether `MemoryBalancer` would undo an exchange, and the rule missed a case.

**Fix.** An exchange is rehearsed, and made only if the other balancers then have nothing to do. So once they rest, only exchanges follow,
and each evens the load.

**Tests.** `LoadBalancerTest.anExchangeIsNotUndoneForEver`, and a random test with caps and hosts, which passed 30,000 runs.

**Cost.** Up to 16 rehearsals in a plan, off the loop, and only while a busy node could be relieved. Not measured.
