# consensus-1: one old disk and two former members recovered an old past, and served it

**Status.** Fixed.

**Found by** review, and shown on real processes.

**How it showed.** Two members were replaced in turn, one for losing its disk. After a power cut the third came back from a backup, and those three were up
first. They served old values and confirmed new writes, and went on under "All is well" when the real members came.

**Cause.** A lost disk also forgets who came after it. To those three this is a power cut with one lost disk, byte for byte, so no rule can allow
the one and refuse the other ([the options](../restart-safety.md#empty-is-not-new)).

**Fix.** A full-restart recovery assumes that one disk is old, and waits if that and the lost ones could be a majority. It goes on when a node that knows better
comes, or on an operator's word ([the argument](../../raft/README.md#where-this-is-not-raft-and-why-that-is-safe)).

Two pasts can still be made, by several old disks at once. Each configuration now lists the latest recoveries before it (`Lineage`), and members compare what they
have committed before one lets another in. If it differs they stop, keep their copies, and `status` says `TWO PASTS`. An append that contradicts
a committed entry does the same, where MicroRaft would acknowledge it. A survivor of a forced recovery keeps its log only if the new leader has all that it had committed.

A member also no longer judges by old reports in the turn in which a recovery's first append reaches it. That made it leave again, and the recovery be done twice.

**Tests.** `ForgetfulWitnessTest`, `TwoPastsTest`, the simulator's `former-members`, and the planted bugs `no-old-disk-assumed`, `no-lineage` and `survivor-keeps-other-past`.
The script exited with 1 on the old code, and with 0 three times. `ReplicationTest`, `RandomFaultsTest`, `BootstrapTest`, the simulator and torture now have an operator
who forces on a group that asks for it, with every node up. Their checks of data are as they were.

**Cost.** Availability. If one of three members has lost its copy, and another restarts before that is refilled, as in a power cut, the group refuses calls until an operator
runs `recover --force` ([tester-core-1](tester-core-1.md)). Five voters go on by themselves, and so does a group whose learner had begun to be filled. A configuration is up to 40 bytes
longer, and four messages have changed.
