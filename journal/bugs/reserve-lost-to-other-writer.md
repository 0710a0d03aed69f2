# reserve-lost-to-other-writer: nodes give their reserve of disk away to other software, and then take no write

**Status.** Open. The case that was found is fixed. What is left is a node that has no reserve yet, and a slow leak.

**Found by** an independent check.

**How it showed.** Other software filled three nodes' file systems, and kept trying to append. Within 80 s the nodes' files had shrunk from 157 MB to as little as 37, and no shard took a write. They served again once the other file was deleted.

**Cause.** A node uses its reserve by truncating that file, or deleting a spare, and then growing another. `DiskBudget.measure` also gives up more whenever little is free, even if no write needs it. The other writer takes each portion.

**Fix.** Once a log has found its file system full, it treats room as contested, until plenty is free again.

- A file that is cut or removed passes its room to the reserve a page at a time. Each page is written straight after it is freed, in the same queue.
- A write that grows a file frees just its own size, just before it. If it fails, the next try frees twice as much, since a file system may want room of its own.
- A margin is left free once, and after that only what the log can spare, which its node's other logs may need.
- A log that holds next to nothing has a small reserve if its node has others, whose reserves it used to live on.

The first version judged what it could spare by the present size of its segments. Those shrink with its room, so each loss made more seem needless, and a small log gave away nine tenths in four seconds. It also left a new margin at each restart. The test that found this is `aNodeRestartsOnADiskThatOtherSoftwareKeepsFull`.

The script passes. So did a copy whose other writer never sleeps. Both use a tmpfs, and no other file system was tried.

**What is left to try.** A page is still free for an instant, so a writer that tries without a pause wins one now and then. Only files that are never cut could close that gap, which needs a checkpoint to be made of several, and so a new format.

A node with one log has no reserve until it holds a segment's worth, 16 MB. It could be given the small one too, at a cost of 3 MB in every directory and a new schedule for every seed.

**Tests.** `ShortOfRoomTest.evenIfItTakesWhateverComesFree` and `andIfOneOfANodesLogsHoldsNextToNothing`. `orItsOnlyLogDoes` is expected to fail.

**Cost.** On a full file system, room that is given up is written once more, as zeros, and a write that grows the log waits for a cut. Each log of a node with several takes about 3 MB more.
