# reserve-lost-to-other-writer: nodes give their reserve of disk away to other software, and then take no write

**Status.** Fixed, in every case that has been shown. A slow leak is suspected, and the known issues say so.

**Found by** an independent check.

**How it showed.** Other software filled three nodes' file systems, and kept trying to append. Within 80 s the nodes' files had shrunk from 157 MB to as little as 37, and no shard took a write. They served again once the other file was deleted.

**Cause.** A node uses its reserve by truncating that file, or deleting a spare, and then growing another. `DiskBudget.measure` also gives up more whenever little is free, even if no write needs it. The other writer takes each portion.

**Fix.** Once a log has found its file system full, it treats room as contested, until plenty is free again.

- A file that is cut or removed passes its room to the reserve a page at a time. Each page is written straight after it is freed, in the same queue.
- A write that grows a file frees just its own size, just before it. If it fails, the next try frees twice as much, since a file system may want room of its own.
- A margin is left free once, and after that only what the log can spare, which its node's other logs may need.
- A log that holds next to nothing has a small reserve of its own.

The first version judged what it could spare by the present size of its segments. Those shrink with its room, so each loss made more seem needless, and a small log gave away nine tenths in four seconds. It also left a new margin at each restart. The test that found this is `aNodeRestartsOnADiskThatOtherSoftwareKeepsFull`.

The script passes. So did a copy whose other writer never sleeps. Both use a tmpfs, and no other file system was tried.

**What is left to try.** A page is still free for an instant, so a writer that tries without a pause wins one now and then. Only files that are never cut could close that gap, which needs a checkpoint to be made of several, and so a new format.

No test shows that: the simulator's other writer takes whatever is free every 10 ms.

**Two later fixes.** A node with one log had no reserve until it held 16 MB. It now has the small one too. At its first size, 11 pages, that took 233 writes and then no more, because the margin took a third of it. It is now 20 pages.

That changed the schedules, and `aNodeRestartsOnADiskThatOtherSoftwareKeepsFull` failed. The reserve was never synced, so a power cut could free it, and the test had passed by the toss of a coin. Each run of writes to it now ends with a sync.

The file is not sparse: every page is written. But the pages are zeros, so on a file system that compresses, it holds next to no room. That was not tried.

**Tests.** `ShortOfRoomTest.evenIfItTakesWhateverComesFree`, `andIfOneOfANodesLogsHoldsNextToNothing`, `orItsOnlyLogDoes` and `andLosesPowerThereAgainAndAgain`.

**Cost.** On a full file system, room that is given up is written once more, as zeros, and a write that grows the log waits for a cut. Each log takes at least 5 MiB, and a reserve that grows costs a sync for each 4 MiB or more.
