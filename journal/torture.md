# Checking the promises from outside

**Decision.** Judge real processes from outside, in rounds of about 300,000 calls. No value is written twice, so that
linearizability can be checked exactly, in seconds.

Torture was written from the promises, independently of the system, before there was a cluster to run it on.
[torture/README.md](../torture/README.md) says what it does. This is why. Figures are measured unless they say otherwise, on
one 32-core machine that other work kept at a load of 30 to 120.

## An hour in bounded memory

One history for the hour would be over ten million calls. A streaming checker needs to know when an unknown write can no
longer happen, and for a killed program nobody can say. So a run is **rounds**, each with fresh objects, its own record
and an audit: about 300,000 calls, checked in a few seconds. What that gives up is any bug that needs an object to be
old. The heirloom, 465 objects that last the whole run, covers a part of that.

## Linearizability

A general search (Knossos, Porcupine) is exponential in the calls whose outcome is unknown, and a run has thousands; this
was reasoning, and neither was tried. Torture never writes a value twice, so each read names its write, and the test
becomes Gibbons and Korach's, on chains of swaps: exact, O(n log n), with two to four lines of the record as a witness.
It and the counter's test each agree with an exhaustive search on 100,000 random small histories. The channel's test has
only hand-made cases.

Registers are poor at showing a lost write, since the next write hides it. Hence the counters, and the channels that
nobody takes from until the audit.

## Cutting the network

Namespaces with `netem` drop real packets, and need root. A proxy on each advertised address needs nothing, and can cut
one direction of a connection, which is harsher than anything that TCP lets happen. It asks `/proc` which process is
calling, so it knows nothing of the wire format and can tell programs apart. The price: loss is only imitated, as stalls
and resets, and every measured wait includes the proxy's hops.

`kill -9` loses nothing that a node has written, so it can't show a missing `fsync`. With root, each node gets an ext4 on
a loop device, and a power cut is `EXT4_IOC_SHUTDOWN`.

## Time, on a machine that is not ours alone

A bare limit of 5 ms fails on any busy machine, and a limit widened until it passes says nothing. Three rules were tried.

1. **A spell is inconclusive if the control was ever 1 ms late in it.** All 46 spells were, so the rule could hide anything.
2. **Take from each probe the stalls that were seen during its own wait,** by a sentry tied to each core. That convicted all
   7 spells of six nodes on 8 cores, by 7 to 28 ms. But the kernel's counts, taken in three of them, showed the cores 82 to 100% busy, and
   the nodes' loops waiting for a core 1.3 to 3 times as long as they ran. A sentry sees little of that: it does no work, so the scheduler
   lets it in first. The promise is not made for such a machine.
3. **The same, and ask the kernel each tenth of a second** whether the cores were over half busy or the JVMs compiling. Only then is a wait
   inconclusive, and only up to a bound. This is the rule. In a spell that the first rule would have judged, neither crowding nor a sentry excuses anything.
   The bound was 100 ms, and became ten medians if that is more, after a run on 2 cores with a median of 48 ms came to 74.

A review then showed that **a pause could excuse itself**: a thread that spins for 8 ms holds up the sentry on its core, and was "explained" 34
times in 40. Sentries now run under `SCHED_FIFO`. The share of time that they call stalled fell from 8% to under 0.1%, and a planted spin of 8 ms is caught.
A run from before that change, with nothing unexplained over 3.7 ms, does not count.

With `--nodes 3 --programs 1 --intensity 0.4 --only one-node-paused --seed 12` on 8 cores, **six runs of seven failed**. From 830e8a1 on they had `--keep-going`.
The traced runs were made to find causes, and a tracer adds waits of its own.

They are in [results/torture.csv](../results/torture.csv). The failures had 5.1 to 8.0 ms unexplained. In several, the probes of all shards ended together.

When all shards' probes ended together, the first guess was the probe's own client. **That was probably wrong.** With three nodes, every read
involves two, and `perf` showed that in six of seven waits over 3.3 ms one node's loop was on a core for 3.1 to 4.8 ms. In the seventh it was queued behind its own JVM's
collector. Sampling the loops then found 13 turns of over 2 ms, and **the JVM's own collector, ZGC, was a large part of each**:

- In three, among them the worst, the loop had to commit a fresh 2 MB page of Java heap with `fallocate`. Since 27a0008 a node has its heap from the start.
- In ten, 40 to 80% of the samples were in the barrier that ZGC runs at the first call of each compiled method after it changes phase. Most of these turns
  were the coordinator's, writing a status or planning placements through many small methods. Torture asks for a status about 75 times a second. See [stalls.md](stalls.md) for what was done.

From outside, 27a0008 made no difference that these few spells can show, and its three failures have no known cause. The first was a stall of the probe's own process,
whose heap had grown; that it too was committing a page is a guess, so its options were left alone.

At least three of these failures, and that of [the six-node hour](#results) at b56dfe0, came in a crowded tenth of a second, and are violations only because the control was steady all through the spell.
That clause is what keeps the third rule as strict as the first, so it stays. The test suite's short torture shares its machine, so it
judges this promise only in a steady spell, as it always did.

## What it found

- **Chains of forwarders grew for ever**, in the first round ever run ([bugs.md](bugs.md)). No answer was wrong. Only
  the exact count showed it: 207 objects too many.
- After that fix, 14 minutes with 86 faults and 2.65 million calls found nothing, nor did two rounds that needed seven
  forced recoveries, one of them of the directory.
- **A receive could wait almost two deadlines** at an unreachable shard: 3.8 s against 2 s, once in 305,000 calls, in a
  shard outage.
- **A map's or list's write that went unknown gave a wrong result** once it was resolved: `put` said that it had replaced nothing. It was seen
  in the source while a load for the collections was being written, and that load then showed it in three rounds of three.
- **A receive that had gone unknown could end as "empty"** though the channel was full, if its take had been refused. It took a paused program just after a power cut,
  and came in the 58th minute of an hour.

Twelve planted bugs, with `tools/plant-bugs --torture`:

| bug | caught as |
|---|---|
| a write is confirmed from one copy | two calls replaced the same value |
| a deposed leader stays on and answers reads | calls in the opposite order to the clock |
| no write barrier | a held reference reported freed |
| the sweep misses one slot | 4,882 objects stored where 4,881 are reachable |
| a failed batch is not undone | a batch was seen in part |
| a lease ends at half time | a program expired though it was never out of reach for over 12.3 s |
| a sweep begins with a spin of 8 ms | a probe waited 9.7 ms more than anything explains |
| a report takes no detour (G10) | no cycle was completed for 25 s |
| a ticket lapses 100 ms early; or 500 ms late | a ticket lapsed early; a ticket outlasted its life |
| nobody relays to the coordinator (G11) | a program expired though it could reach every node but one |
| any token admits a program | a token was let in |

At ae5b104 the spin was missed on saturated cores, and then caught on 8 idle ones, at 6.4 ms. At a2be8da, whose hour passed, it was caught at the first try, at 7.5 ms.

The stale read is several bugs in one patch, since a leader that has lost its majority normally steps down at about the time
that another is elected. Whether torture would catch a missing confirmation alone, in that short gap, was not tried.

## Mistakes in torture itself

- **The first outage proved nothing.** It passed at 1.26 times live, but with half the nodes cut off the loads allocated
  only 0.67 times live, so a collector that did nothing would have passed too. There is now a load of bulk garbage, and an
  outage lasts until 2.5 times live has been allocated, or else the summary says that it could not tell.
- **A power cut once left every disk dead**, and the nodes were blamed for exiting. The kernel's log showed that unmounting
  had not released the file system, most likely because another mount namespace had a copy of the mount. Torture now removes the
  mount point as well, and checks that the disk works before it starts the node. It has not happened since.
- **The proxy overloaded the machine.** Once outages lasted over 40 s, two runs each had over 11,000 calls past their
  deadline. The first guess was other work on the machine. But peers redial across a cut about every second, and each such
  connection kept threads polling until the cut healed. They now sleep, and give up after 20 s. No limit was changed. With
  the same seed the late calls fell to one, the real bug above, and the outage peaked at 1.44 times live instead of 2.40.
- Sends that overlap are unordered in a linearizable queue, so the first check would have let a program's messages
  overtake each other. Sends now go in bursts, and each names the one before.
- **The lease check was blind on separate machines, both ways.** The joint check knew of no faults, and so called 125 calls
  violations. They were three expiries, all on one machine, within 0.13 s of each other and 14.5 s after its writes to one
  shard had stopped being answered: the end of a 14 s partition. Meanwhile each machine's own check took the whole run for one
  fault, and would have excused any expiry at all. A program's calls can't settle it: these three went on being answered by
  shards on their own side. So the old rule stands unchanged, and `--faults` tells it of outside faults; and a second rule was
  added, that the program's process must itself have lost the coordinator. The old record has neither, and stays a failure.
  A review found two ways past the second rule, both now closed: an expired call with no record of contacts, and a program that was dropped wrongly and told late.
- **The joint check could not see that a caller was frozen,** which promise 6 excludes, and so called 453 calls late. Three ways were weighed. The log of faults
  is somebody's word, and its times are loose. The machine's control says that some other process was held up. So each program now has a pulse, and a gap in it, less the
  processor time that the kernel charged to the whole process in that gap, is taken from that program's own waits: a pause of the client's own making excuses nothing.
  Programs on different machines had the same names, so that one could have excused another; in a shared record they no longer do.
  With two runs on one machine and one of them stopped for 10 s, the joint check passed, and failed with 3 late calls once the pulse's lines were removed.
  A machine's own check is unchanged. The old record has no pulse, and stays a failure.

## Reading the documents again

Nine things that they promise had no outside check under load. Each now has, and none has found a bug.

- **G10:** a program that is cut off from one shard holds up no cycle. `partial-cut` could make such a cut by chance, but nothing looked at the cycles meanwhile.
  The limit of 10 s between cycles was set before the first run, which had 297 in 50 s, at most 734 ms apart.
- **Calls to other shards go on,** while a shard or the directory is out.
- **Damaged files**, **a clean stop of every node**, and **eviction** of a busy program. For the last, the lease check had to excuse the one id that torture evicts. That was reviewed.
- **G11:** a program that is cut off from the coordinator's node neither holds up a cycle nor expires.
- **A ticket's life.** The shell game redeems its tickets at once, so it says little of their lives. Now some are kept to within 100 ms of the end.
- **A restore from backup.** It undoes confirmed writes on purpose, so no one history can pass. The record is split into the branch that was thrown away and the one
  that was kept, and each goes through the usual checks. A call that was under way at the backup is unknown in the second.
- **A change of tokens and certificates,** with twelve or more restarts in which no call may fail.

The last four are played only on request, so that an hour that has failed can be repeated unchanged.

## Results

Every run is in [results/torture.csv](../results/torture.csv) and [torture-machines.csv](../results/torture-machines.csv), with [notes on each failure](../results/torture-notes.md).
Of the first eight runs of an hour, two found bugs in `receive`, four broke promise 5, and two passed it narrowly. Those failures led to
[stalls.md](stalls.md), [prelinking.md](prelinking.md) and [entry-barriers.md](entry-barriers.md).

## Not covered

Other tests, with real processes but no storm of faults, cover a full heap, two lost disks of one shard, typed declarations, `why`, and the HTTP port.
Nothing in torture checks a program that never expires, a full channel, automatic handles, the limits on programs, or the times in
[raft/README.md](../raft/README.md#what-happens-when) other than a paused leader's. A replan
that loses its race is not checked to have deserved it. An object that migrates back to its birthplace can't be counted
from outside, so the audit first moves it away again.
