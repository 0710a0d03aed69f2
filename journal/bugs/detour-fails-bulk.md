# detour-fails-bulk: a busy relay is taken for a dead one, and large calls on a detour fail

**Status.** Open.

**Found by** an independent check.

**How it showed.** Ten seconds after its link to a leader was cut, a program wrote 110 objects of 1 MB at once. With no cut that takes under 2 s. On the detour, dozens of calls were refused or unknown at their deadline of 5 s.

**Cause.** A `Relay` whose onward link holds 512 KiB answers `UNREACHABLE`, as if the node were lost. `RouteTable.unreachable` then leaves it for the direct link, which is known to be silent. The next search comes up to 500 ms later, and the resent frames overflow the new relay. Large answers are dropped at the same bound, in `ReturnLinks`.

**Fix.** None yet. Have the relay say "full" apart from "lost", and keep a detour on "full". Search at once on losing a detour, and keep a relayed route's bytes in flight under the relay's bound. The test passed in a trial that kept a detour on any `UNREACHABLE`. That was not kept, since N5 needs a sender to heed the news of a dead node.

**Tests.** `CrowdedRelayTest.soItIsThoughARequestFindsNone`, which is expected to fail. The one before it fills the way back, and passes.

**Cost.** None.
