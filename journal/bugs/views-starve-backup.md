# views-starve-backup: views that followed each other kept a backup out

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** With views of 4 s and `--every 2s`, ten were taken while one `backup` waited.

**Cause.** Nobody queues at the nodes. The server began its next view at once, and a backup only tries every 0.5 to 1 s.

**Fix.** After each view the server rests for as long as that took, up to 2 s. A queue at the nodes would be fair to loops of backups too, but needs a new step of the protocol.

**Test.** `ViewHostTest.viewsThatTakeLongerThanTheirPeriodLeaveABackupItsTurn`.

**Cost.** Up to 2 s between views that last longer than `--gap`.
