# security-8: programs that never expired took every place, or filled the heap with replies

**Status.** Fixed.

**Found by** review.

**How it showed.** One token joined 5,000 programs that never expire, and 5,000 more after a change of coordinator. Then nobody could
connect. Such programs could also fill a shard with replies that they never claimed.

**Cause.** A coordinator counted a token's programs only as it heard from them. And the only remedy was to evict one program at a time.

**Fix.** The directory's log says which token each program showed, so no token gets more than its share. A reply can't be dropped while its
program may live (R5), so that half has a remedy and no bound: `evict --silent TIME` ends all such programs at once.

**Tests.** `ClusterLimitsTest.aNewCoordinatorKnowsHowManyProgramsATokenHas`. `ClusterLimitsTest.programs` had used the bug to reach the
limit of programs, and now uses two tokens.

**Cost.** The directory's record of a program has four bytes more, under disk version 4.
