# storage-4: a running node never noticed that its copy was damaged

**Status.** Fixed.

**Found by** review, and shown on real processes.

**How it showed.** Each of three disks was damaged in turn, with a clean `status` in between. At the next start every copy was set aside, and the objects were gone.

**Cause.** A file was read only at start-up, or to be sent. Nothing checked that it was still there.

**Fix.** The `Scrubber` reads back the records, the checkpoints and the log, again and again (S10). A record or a checkpoint that fails is written again from memory.
A segment is made needless by checkpoints. `status` names the file meanwhile. A leader that finds damage in what it sends now mends it in the same way, where it used
to set its copy aside. The simulator then showed a member that waited for ever for an entry of a deleted segment, so a deleted file now reads as damaged, and not as an error.

**Tests.** `ScrubbingTest`, `KeepingCopiesTest`, `FileDiskTest`, the simulator's `unseen-damage`, and the planted bug `no-scrubbing`. The script exited with 1 on the old code. It exited with 0 three times.

**Cost.** Each node reads about 3 MB/s, and checks 256 KB on its loop every 80 ms. With the other fixes, CPU for a replan is within 2% of what it was ([the runs](../../results/fixed-rate.csv)). Damage can still go unseen for about six minutes for each GB on the disk.
