# write-only-overload: on slow disks, a program that only wrote never came out of an overload

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** Disks took 40 ms. A program made 20 reads, and then only writes: 2,000 a second, 26,000 for 6 s, and 2,000 again. About 500 a second were done in the flood, where 13,000 were without those reads.
Afterwards nine calls in ten were refused, with no end. It was the same if the disks became slow later. That broke promise 20.

**Cause.** In an overload the window goes by the least round trip that there has been, here a read's, or a write's while the disks were quick. That is raised only if reads are quick and writes are not, which tells a slow disk from a full leader.
With no reads it never was. Every test of slow disks had reads.

**Fix.** Reads and writes each have their own least round trip. And while a queue stands with few requests under way and no reads, the session pings the leader with empty reads. Four quick ones in a row count as quick reads do.
They count only with few under way, or the queue of a program's own costly writes would pass for a slow disk.

**Tests.** `SlowClusterTest.aProgramThatOnlyWritesToSlowDisksComesOutOfAnOverload`. Both cases fail without the fix. The tester's script then did 12,300 to 14,800 a second in the flood. With disks that became slow later, two of its six seconds had only 2,300 and 700. Neither refused anything in the last 10 s.

**What is left.** If the disks became slow after the program's first write, the window must first shrink to its least. So for one to three seconds of the overload much less is done. That is part of [risen-rate](risen-rate.md).

**Cost.** Up to four empty reads in 100 ms, for each shard that has a queue and a small window. No change of format.

**What is left.** A tester found that when disks turn slow, such a program is still refused for a second or two, even at under half of what the shard can do. It pings only once its window
has shrunk to the least. The fix cut those refusals by about 40%. No test shows this.
