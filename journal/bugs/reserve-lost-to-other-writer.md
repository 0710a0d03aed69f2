# reserve-lost-to-other-writer: nodes give their reserve of disk away to other software, and then take no write

**Status.** Open.

**Found by** an independent check.

**How it showed.** Other software filled three nodes' file systems, and kept trying to append. Within 80 s the nodes' files had shrunk from 157 MB to as little as 37, and no shard took a write. They served again once the other file was deleted.

**Cause.** A node uses its reserve by truncating that file, or deleting a spare, and then growing another. `DiskBudget.measure` also gives up more whenever little is free, even if no write needs it. The other writer takes each portion.

**Fix.** None yet. Keep the reserve as files that are renamed into segments and checkpoints, and overwritten, so that their blocks never become free. To free nothing until a write needs it would only slow the loss.

**Tests.** `ShortOfRoomTest.evenIfItTakesWhateverComesFree`, which is expected to fail. In the one before it the disks are filled only once, and it passes.

**Cost.** None.
