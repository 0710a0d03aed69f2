# stayed-and-vouched: a member could count as having stayed in one recovery, and be vouched for in another

**Status.** Fixed.

**Found by** rewriting the argument for [two-sponsors](two-sponsors.md).

**How it showed.** Only in the argument. No run has lost a write by it. In a group of five, two recoveries could share only B, with B's sponsor in just the second. A snapshot of a third member could then hide the first.

**Cause.** The first recovery needs no sponsor if B has stayed. The second could still take B for a restarted member, in two ways. B voted under the identity that was already named, received only older entries, and said farewell. Or only the first recovery knew that the change which took B back was committed.

**Fix.** A member that has voted in a recovery which its log lacks says no farewell. A restarted member that the latest configuration already names must vouch for the others, as one that has stayed must. Both only prove fewer copies.

**Tests.** `FarewellTest.aMemberThatHasVotedInARecoveryWhichItsLogLacksSaysNoFarewell` and `ProvenCopiesTest` fail without the fix. They test the two guards, not the whole history.

**Cost.** Beside a dead zone, a group of five in which two members have restarted may wait for the zone, if the change that takes them back is logged and not committed.
