# Checking the promises from outside

Torture was written from the promises, by someone who did not write the system, before there was a cluster to run it on.
[docs/torture.md](../docs/torture.md) says what it does. This is why. Figures are measured unless they say otherwise, on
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

With `--nodes 3 --programs 1 --intensity 0.4 --only one-node-paused --seed 12` on 8 cores, **both runs failed**, each on one spell:

| commit | probes; uncrowded; over 5 ms | p50, p99.9, max | unexplained max | spells within 5 ms, explained, broken | what the record shows |
|---|---|---|---|---|---|
| 6992519 | 20,000; 16,943; 1 | 0.37, 2.7, 5.7 ms | 5.1 ms | 3, 0, 1 | All shards' probes ended together: the probe's client, it seems |
| f50593a | 34,998; 29,188; 6 | 0.37, 2.9, 8.1 ms | 7.7 ms | 5, 1, 1 | Two shards of three waited together: one node or one proxy thread |

Neither cause is known. From outside, collection looks the same as the JVM, a checkpoint, or a thread that is queued behind another while other cores idle.
A fault that came with every cycle would show several times in every spell. The test suite's short torture shares its machine, so it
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

Seven planted bugs, with `tools/plant-bugs --torture`:

| bug | caught as |
|---|---|
| a write is confirmed from one copy | two calls replaced the same value |
| a deposed leader stays on and answers reads | calls in the opposite order to the clock |
| no write barrier | a held reference reported freed |
| the sweep misses one slot | 4,882 objects stored where 4,881 are reachable |
| a failed batch is not undone | a batch was seen in part |
| a lease ends at half time | a program expired though it was never out of reach for over 12.3 s |
| a sweep begins with a spin of 8 ms | a probe waited 9.7 ms more than anything explains |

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

## Results, 4 January 2027

Six nodes on 8 cores of a shared virtual machine, with each node's file system in memory. Each was run once. The last two reached every kind of fault.

| | an hour | an hour | 21 minutes |
|---|---|---|---|
| commit, seed | cc4c8be, 7 | 6992519, 21 | f50593a, 21 |
| **violations** | **1** | **2** | 0 |
| calls checked | 13,980,305 | 19,755,444 | 7,207,988 |
| faults; complete cycles | 297; 2,852 | 365; 5,420 | 131; 1,686 |
| forced recoveries | 23 | 24 | 6 |
| one node paused: longest wait | 908 ms | 341 ms | 330 ms |
| the same: bystanders' p99 over their usual | 0.77 | 0.52 | 0.28 |
| outages: most stored over live | 2.08 | 1.89 | 1.90 |
| probe: p50, p99.9, max, in ms | 2.2, 72, 120 | 0.9, 11, 32 | 0.9, 20, 39 |
| calm spells inconclusive | 36 of 36 | 39 of 39 | 15 of 15 |

- **Both hours failed, and no hour has been run on the final code.** The first had the late receive, which 0268d47 fixed. The second had
  the empty receive, which ec80717 fixed. That came once in an hour, so 21 minutes without it prove little; `ChannelsTest` is the evidence.
- One change to the client came later (79ebe05). With it, runs of 3.8 and 6.3 minutes (seeds 21 and 22) had 44 faults and 2,963,514 calls, and no violation.
- Six nodes crowd 8 cores, so these runs say nothing of promise 5. The smaller runs above do, and failed.
- The bystanders' ratio is flattered here: the "usual" p99 is taken just after the loads start, on crowded cores. On the small cluster it was 1.08.
- Two short runs at d7b1a7c found nothing in 4.0 million calls. An hour at 1513e13 was stopped after four clean rounds, to take in a change to reads.

On separate machines, with 8 nodes and 3 machines of programs ([the faults](../docs/scaling.md#faults-on-separate-machines)):

| | just before 1513e13 | f50593a |
|---|---|---|
| faults; of them, power cuts of all eight | 19; 4 | 17; 4 |
| each machine's own check | 0 violations in 4,431,298 calls | 0 in 3,475,885 |
| the joint check | 0 in 159,399 | **453** in 126,105 |

The second run also froze two machines of programs, for 10 s each. All 453 are late calls (promise 6) of those two machines that span their own freeze, which
the promise excludes. Each machine's own check knew that from its control. The shared record has no control, and a fault from outside
excuses no late call. That was [a gap in the joint check](#mistakes-in-torture-itself).

## Not covered

A full heap, damaged files, two lost disks of one shard, eviction, and TLS and tokens are left to other tests. A replan
that loses its race is not checked to have deserved it. An object that migrates back to its birthplace can't be counted
from outside, so the audit first moves it away again.
