# operations-10: `drain` and `forget` let go of a node that was still needed

**Status.** Fixed.

**Found by** review.

**How it showed.** A node showed as drained while nothing had been copied from it, after its shard lost power and the coordinator changed;
and while it had a shard's third copy, after it restarted.

**Cause.** `NodeLiveness.isNeeded` took "no report names it" for "not needed". But a new member's report names nobody, and a member that
restarts is dropped from its group before it is replaced.

**Fix.** A node that is heard is needed while it has a copy, which it deletes only when the group is whole without it (R8). One that is
silent, and may have a copy, is needed until the group has all its voters where the map says. By the same rule, `/ready` now waits for a
member that restarted on its way out, so a rolling restart that meets a move leaves no shard with one voter.

**Tests.** `DrainedTooSoonTest`, which has the only cases.

**Cost.** `drain` returns a moment later. `forget` of a node that this coordinator has never heard waits until every group has all its
voters.
