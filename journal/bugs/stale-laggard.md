# stale-laggard: a new leader resent all that a voter had lacked long before

**Status.** Fixed.

**Found by** review of the fix of [slow-failover](slow-failover.md).

**How it showed.** In a test, a voter was cut off from its leader for a second, and caught up. At a failover 20 s later it was sent all those 20 s again.

**Cause.** A member notes where the log of a voter ends that asks for votes in vain, to begin there if it is elected itself. The note never lapsed.

**Fix.** It is good for one election timeout.

**Tests.** `HandOverTest.aNewLeaderDoesNotResendWhatAVoterLackedLongAgo`.

**Cost.** One more round trip after an election that takes longer than that.
