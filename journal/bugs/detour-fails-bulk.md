# detour-fails-bulk: a busy relay is taken for a dead one, and large calls on a detour fail

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Ten seconds after its link to a leader was cut, a program wrote 110 objects of 1 MB at once. With no cut that takes under 2 s. On the detour, dozens of calls were refused or unknown at their deadline of 5 s.

**Cause.** A `Relay` whose onward link holds 512 KiB answers `UNREACHABLE`, as if the node were lost. `RouteTable.unreachable` then leaves it for the direct link, which is known to be silent. The next search comes up to 500 ms later, and the resent frames overflow the new relay. Large answers are dropped at the same bound, in `ReturnLinks`.

**Fix.** It has four parts.

- A program's frame, or its answer, that finds the link crowded waits in `RelayQueues`, where it holds up no replication. Programs take turns there.
- The relay says "crowded" apart from "lost". It uses the frame in which a destination already said so, which the last release's programs understand.
- A program's pings to its relay wait behind its own large requests, so a detour's relay is left after 200 ms of silence, not 30.
- A lost detour is searched for as often as a new cut is.

An earlier trial kept a detour on any `UNREACHABLE`. That was not kept, since N5 needs a sender to heed the news of a dead node. Keeping a relayed route's bytes in flight under 512 KiB was not tried. It would allow one such write at a time, which by arithmetic takes about the whole deadline, and several programs could still overflow one link.

On real processes, the 110 writes now take 2.1 to 2.4 s on the detour, against 2.6 s before the cut, and the reads 1.0 s either way (one run).

**Tests.** In `CrowdedRelayTest`: `soItIsThoughARequestFindsNone`, `largeRequestsWaitForACrowdedLinkAndRenewalsPassThem`, `soDoLargeAnswers`, `aRelayHoldsOnlySoMuchAndOnlySoLong`, `aDetourOutlastsALatePingToItsRelayButNotACut` and `aLostDetourIsReplacedAtOnceHoweverOldTheCut`. `RelayTest.aRelayStopsBeforeItsLinkIsTooFullForReplication` demanded that a renewal be dropped, which is [the other bug](detour-starves-lease.md). It now sends a write of 8 KiB.

**Cost.** A node may hold 16 MiB for crowded links, within its budget for nodes' output. Calls on a detour whose relay is paused wait up to 170 ms longer. No format changes.
