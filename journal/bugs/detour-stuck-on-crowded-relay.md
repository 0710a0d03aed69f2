# detour-stuck-on-crowded-relay: a detour stayed on a relay that passed only small frames

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program was cut off from a leader, and replication kept its relay's link to that leader crowded. Writes of 10 KB were unknown at their deadline. No release had this.

**Cause.** The fix of [detour-fails-bulk](detour-fails-bulk.md) keeps a crowded relay, but let a frame of over 4 KiB go only once the link had room.

**Fix.** Such frames trickle too, once they have waited for 250 ms.

**Test.** `CrowdedRelayTest.butNotForEver`.

**Cost.** Programs can take another 250 KB a second of a crowded link.
