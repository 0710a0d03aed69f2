# recovery-1: a forced recovery that a restart cuts short must be forced again

**Status.** Open. It is the price of using an order only once ([operations-7](operations-7.md)).

**Found by** `RandomFaultsTest`, at seed 646, once its operator was strict ([tester-raft-3](tester-raft-3.md)).

**How it showed.** Two of three members were gone, and the group was forced on with two empty nodes. They restarted before they had the new epoch's first entry, and the group waited for an operator again.

**Cause.** The survivor and two empty nodes can't tell this from an epoch that began, and whose two copies were then lost.

**Fix.** None was tried. The marks of a refill show what a disk has kept since an identity began, but the order would have to name those identities, and the rule be proved again.

**Tests.** `NewMemberTest.aPowerCutBeforeAForcedRecoveryHasFilledItsNewMembers` is the known bug.

**Cost.** Availability, and one more of the group's forced recoveries. Nothing more is lost.
