# detour-starves-lease: a program expires while its large writes crowd its detour

**Status.** Open.

**Found by** an independent check.

**How it showed.** Twelve threads rewrote objects of 1 MB on the coordinator's node, with a lease of 5 s. The program's link to that node was cut. Its writes went on slowly through a relay, but it expired within 20 s. Longer leases were not tried.

**Cause.** As in [detour-fails-bulk](detour-fails-bulk.md), the program keeps leaving a full relay for its dead link, and its renewals go there. They are not sent again at a change of route. `Relay` also holds them to the same 512 KiB as writes, and `TcpConnection` does not see that a `RELAY` frame holds one, so A4 does not protect them.

**Fix.** None yet. Mend that bug, renew first at each change of route, and let renewals past the 512 KiB. The test passed in a trial that kept the detour and let renewals past. That bug's file says why it was not kept.

**Tests.** `CrowdedRelayTest.evenOneThatWritesKeepFull`, which is expected to fail. The one before it has relays with room, and passes. They have only the routers, so they count the renewals that arrive.

**Cost.** None.
