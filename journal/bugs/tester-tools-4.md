# tester-tools-4: `restore --allow-killed` took directories whose logs had lost their ends

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** It said that the backup could be restored. The restored cluster waited for an operator, and then lacked a confirmed write.

**Cause.** Only a starting node asked whether a log had lost its end. And `--without` could name one of two voters and a learner, which that voter may have promoted.

**Fix.** Such a directory is refused as damaged. Such a learner counts as a copy that is lacking.

**Tests.** `BackupTest.aDirectoryWhoseLogHasLostItsEndIsRefused` and `soIsOneThatLacksAVoterAndALearnerWhichItMayHavePromoted`. The tester's script exits with 0.

**Cost.** None.
