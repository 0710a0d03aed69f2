# tester-raft-3: the tests' operators helped any group that asked

**Status.** Fixed.

**Found by** a tester. The fix of [consensus-1](consensus-1.md) caused it.

**How it showed.** With a planted bug that made every full restart wait for an operator, the simulator and `RandomFaultsTest` passed. They hid [tester-raft-2](tester-raft-2.md) too.

**Cause.** The operators of the simulator, of torture and of two test clusters took a group's own word that it had lost a copy.

**Fix.** Each helps only if the group names a node whose disk the run has emptied, damaged or changed for an old one, since the cluster was last seen whole. Any other
group that waits fails the run. The simulator also helps a group that says a majority has lost its data, if the run spoilt the disk of every node that it names.
In `RandomFaultsTest`, the new members of a forced recovery counted as the lost disks that they replace, until that was fixed ([recovery-1](recovery-1.md)). `unseen-damage` gets no help. It took a disk for mended
on the strength of a write that was not yet synced (seed 963), and now looks only at what is.

**Tests.** With that planted bug, the simulator and `RandomFaultsTest` now fail.

**Cost.** None.
