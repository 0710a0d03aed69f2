# detour-starves-lease: a program expires while its large writes crowd its detour

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Twelve threads rewrote objects of 1 MB on the coordinator's node, with a lease of 5 s. The program's link to that node was cut. Its writes went on slowly through a relay, but it expired within 20 s. Longer leases were not tried.

**Cause.** As in [detour-fails-bulk](detour-fails-bulk.md), the program keeps leaving a full relay for its dead link, and its renewals go there. They are not sent again at a change of route. `Relay` also holds them to the same 512 KiB as writes, and `TcpConnection` does not see that a `RELAY` frame holds one, so A4 does not protect them.

**Fix.** That bug's fix keeps the detour. Renewals, `LEAVE` and their answers have a queue of their own in `RelayQueues`, and trickle onto a link even if it stays crowded. `TcpConnection` looks inside the envelope. Nothing is sent again at a change of route, since an unanswered renewal is repeated within 200 ms anyway. On real processes no renewal now takes over 0.61 s, as with no cut, and about 70 writes a second go on.

**Tests.** In `CrowdedRelayTest`: `evenOneThatWritesKeepFull`, `largeRequestsWaitForACrowdedLinkAndRenewalsPassThem` and `aRenewalIsKnownInsideItsEnvelope`.

**Cost.** Programs' small frames may take 250 KB a second of a crowded link between nodes.
