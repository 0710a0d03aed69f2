# failed-directory-sync-believed: a repeated sync of the directory was believed, and a power cut took a log's file

**Status.** Fixed.

**Found by** an independent check, on ext4 with no journal.

**How it showed.** The devices failed writes of the data directory's block as the log began a new file. The nodes said 0.1 s later that they could write again, and confirmed 100 adds. After a power cut the file was gone from all three.

**Cause.** The kernel marks a block clean when its write fails. The node wrote its data again, but only repeated the sync of the name, which then had nothing to write.

**Fix.** If the first synced write to a file that the thread has made fails, the file is deleted, and the next try makes it again. Nothing in it has been confirmed. To rename it away and back was the first idea, but a crash between the two would hide the file.

A node that is killed between the failure and the deletion still believes the sync that it makes as it starts. That was not tried.

**Test.** `NewFileFailureTest`. The first script mends the devices only once a node says that it can write, which rightly no longer happens, so it gives up. A copy that mends them a second after the error passes.

**Cost.** None while the disk works.
