# view-server-follows-salvage: a view server that ran through a salvage gave the new cluster's views for the old one's

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the fixes to views and salvages.

**How it showed.** A reader that named the old cluster got a value that only the new one ever had. The old cluster's last view then ended for its age, though after a loss it may be the only copy. With a kept view, the server would start under neither name. 0.2.0 has this too.

**Cause.** A node answers an operator's command under a former id, so that `salvage` can follow its own work. `BackupClient` is an operator, and nothing compared a view's cluster with the server's.

**Fix.** `BackupClient` remembers the first cluster that it reached, and refuses any other before room is made. That covers a `backup` that is tried again across a salvage. A directory that 0.2.0 has mixed is still refused, with both names: move one cluster's views out of it.

**Test.** `BackupClientTest.itTakesNothingOfAClusterThatHasReplacedItsOwn` has the check at a reconnection. The case of a connection that lasts was shown by a script on real processes.

**Cost.** None.
