# tester-shard-1: a write that waited for one locked object held up transactions on all that it named

**Status.** Fixed.

**Found by** a tester, in the fix of [timing-1](timing-1.md).

**How it showed.** A batch waited for an object whose transaction's home was down. Transactions on another object, which it only compared,
waited for the batch's whole deadline.

**Cause.** The waiting write claimed all its targets, since a shard did not say which was locked.

**Fix.** `LOCKED` names the object, and a write claims only those that it has found locked in the last half second.

**Tests.** `TransactionFailuresTest.aWriteThatWaitsClaimsOnlyWhatItFoundLocked`.

**Cost.** `LOCKED` is eight bytes longer, under wire version 5.
