# reserve-lost-to-other-writer: nodes give their reserve of disk away to other software, and then take no write

**Status.** Open, where the other writer is quick enough to take room as it passes between files. Every case that has been shown on real processes is fixed.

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

The simulator's other writer can now do that. With one large shard it does no harm, since two files take turns and neither is cut. With shards of three sizes, the large one's spare passes through the reserve in every round.
If one page in a hundred is lost on its way, write 579 fails. By arithmetic, nearly every checkpoint of 330 pages then meets a loss, and is given up.

Three things were tried, and [the patch](../reserve-own-spares.patch) has the last:

| while room is contested | first write to fail |
|---|--:|
| each group keeps a spare of its own, no file is cut unasked, and the reserve is that much larger | 254 |
| a checkpoint that fails keeps its file, so that the next try has less to grow | 157 |
| both | 214 |

Why they did no better was not traced. A group's first spare must still grow out of the reserve, and each try that fails waits a second while the log fills. To write just the lost page again would help, but a failed write now leaves all since the last sync in doubt.

**Two later fixes.** A node with one log had no reserve until it held 16 MB. It now has the small one too. At its first size, 11 pages, that took 233 writes and then no more, because the margin took a third of it. It is now 20 pages.

That changed the schedules, and `aNodeRestartsOnADiskThatOtherSoftwareKeepsFull` failed. The reserve was never synced, so a power cut could free it, and the test had passed by the toss of a coin. Each run of writes to it now ends with a sync.

The file is not sparse: every page is written. But the pages are zeros, so on a file system that compresses, it holds next to no room. That was not tried.

**Tests.** `ShortOfRoomTest.evenIfItTakesWhateverComesFree`, `andIfOneOfANodesLogsHoldsNextToNothing`, `orItsOnlyLogDoes` and `andLosesPowerThereAgainAndAgain`. `andIfItNowAndThenTakesRoomThatIsPassingBetweenThem` is expected to fail.

**Cost.** On a full file system, room that is given up is written once more, as zeros, and a write that grows the log waits for a cut. Each log takes at least 5 MiB, and a reserve that grows costs a sync for each 4 MiB or more.
