# ready-while-founding: `cluster up` returned while a restored cluster still let no program in

**Status.** Fixed.

**Found by** trying the manual as a new user would.

**How it showed.** After `restore --local`, `cluster up` exited with 0, and printed that the cluster was still being founded.

**Cause.** The status called a cluster ready and settled as soon as its members and leaders were in their places, which can be before the founding's last step.

**Fix.** A cluster is neither until its founding has ended. That holds for all who wait on the status, and not only for this command.

**Tests.** `StatusOfAFoundingTest.aClusterThatLetsNoProgramInIsNotReadyThoughEveryMemberIsInItsPlace`.

**Cost.** None.
