# log-overruns-its-share: a log with many groups outgrew its share of a very small disk

**Status.** Fixed in 0.3.0, for a log that has about 3.5 KiB for each of its groups. A real node's `disk` is at least 128 MiB.

**Found by** the simulator, in seed 9008074 at `c010c704`: "a node has no room to checkpoint and trim", which S9 forbids.

**How it showed.** After a salvage, one node installed 27 copies and recovered 9 groups at once, on a disk of 256 KiB that its logs shared. One log grew by 6 KB after its room was gone, and a write was then refused.
With 48 shards on 128 KiB, a refilled node's partners filled up in the same way, and had not got going a minute later.

**Cause.** Printing each record of that seed showed it. The slack for records was four segments, which had been scaled down to 1 KiB each. But a segment opens with a summary of every group, and is at least twice as long as those, so a real one took 10 KiB.
Each group's record of its copy, which nothing holds back, came on top of that.

**Fix.** The slack is at least four rounds of summaries. A log with no room puts off a new segment while older ones wait to be trimmed, if its summaries would be most of it. And a log's share of the disk counts the segments that its groups force on it.

The larger slack alone was not enough: 48 shards then passed on 192 KiB, and failed on 160. Even now 24 shards fail on 80 KiB, which is less than seven of their segments. To cure that, a segment would have to open without the summaries, which is a new format.

**Test.** `ManyGroupsOnSmallDiskTest`. All three of its cases failed before. The change to the shares has no test of its own, and the seed no longer draws this case.

**Cost.** None at real sizes, where a segment has room for 1,000 summaries.
