# tester-ops-1: nodes that restarted on each other's IP addresses stopped the cluster for good

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Three nodes advertised DNS names, and two restarted with each other's addresses, as containers do. No group had a leader
for as long as it was watched.

**Cause.** The third node dialled at once with an address that its JVM had cached, and reached the wrong node. Nothing said who had
answered, and a connection that works was never looked up again.

**Fix.** A welcome carries the node's advertised address. If that is not the name that was dialled, the name is looked up every second, and
the link is dialled again when it moves. A node's JVM caches names for 2 s, not 30.

**Tests.** `EventLoopTest.aLinkThatHasReachedAnotherNodeFollowsItsName`.

**Cost.** The welcome is longer, under wire version 5. A node asks DNS more often.
