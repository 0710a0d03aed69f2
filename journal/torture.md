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

With `--nodes 3 --programs 1 --intensity 0.4 --only one-node-paused --seed 12` on 8 cores, **six runs of seven failed**. From 830e8a1 on they had `--keep-going`.
The traced runs were made to find causes, and a tracer adds waits of its own.

| commit | probes; uncrowded; over 5 ms | p50, p99.9, max | unexplained max | spells within 5 ms, explained, broken | what the record shows |
|---|---|---|---|---|---|
| 6992519 | 20,000; 16,943; 1 | 0.37, 2.7, 5.7 ms | 5.1 ms | 3, 0, 1 | All shards' probes ended together |
| f50593a | 34,998; 29,188; 6 | 0.37, 2.9, 8.1 ms | 7.7 ms | 5, 1, 1 | Two shards of three waited together |
| 830e8a1 | 75,000; 69,995; 3 | 0.36, 1.5, 7.4 ms | 7.0 ms | 14, 0, 1 | All ended together; a compiler was at work |
| the same, scheduler traced | 50,001; 47,778; 0 | 0.35, 1.6, 5.2 ms | 4.7 ms | 10, 0, 0 | |
| 0d6713e, nodes' loops profiled | 35,001; 28,454; 5 | 0.39, 1.7, 8.2 ms | 7.6 ms | 5, 0, 2 | One of each cause below |
| 27a0008, probe profiled for a part, after the failure | 74,980; 65,651; 7 | 0.35, 1.7, 12.1 ms | 8.0 ms | 13, 1, 1 | The probe sent nothing for 8 ms, while another program was answered in 0.7 |
| the same, probe's `fallocate` traced | 34,995; 31,197; 6 | 0.45, 2.3, 6.7 ms | 6.2 ms | 5, 0, 2 | All shards, on cores 53% busy; then one shard, with a compiler at work |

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

Six nodes on a shared virtual machine, with each node's file system in memory, on 4 and 5 January 2027. Each was run once.

| | an hour | an hour | 21 minutes | an hour, ended at 37 minutes | an hour | an hour | an hour | an hour, ended at 15 minutes | an hour |
|---|---|---|---|---|---|---|---|---|---|
| commit, seed, cores | cc4c8be, 7, 8 | 6992519, 21, 8 | f50593a, 21, 8 | b56dfe0, 21, 8 | 8a6a34f, 21, 24 | a2be8da, 21, 24 | f165629, 21, 24 | 4b52575, 21, 24 | 1bec3ed, 21, 24 |
| **violations** | **1** | **2** | 0 | **1** | **2** | 0 | **1** | **1** | 0 |
| calls checked | 13,980,305 | 19,755,444 | 7,207,988 | 12,346,990 | 28,704,940 | 29,598,989 | 34,052,370 | 7,588,161 | 31,066,419 |
| faults; complete cycles | 297; 2,852 | 365; 5,420 | 131; 1,686 | 202; 2,896 | 349; 7,158 | 325; 7,014 | 372; 7,360 | 81; not known | 350; 7,803 |
| forced recoveries | 23 | 24 | 6 | 15 | 17 | 24 | 13 | 5 | 17 |
| one node paused: longest wait | 908 ms | 341 ms | 330 ms | 341 ms | 376 ms | 345 ms | 335 ms | not known | 329 ms |
| the same: bystanders' p99 over their usual | 0.77 | 0.52 | 0.28 | 0.70 | 0.82 | 1.10 | 0.84 | not known | 1.17 |
| outages: most stored over live | 2.08 | 1.89 | 1.90 | 1.88 | 1.90 | 1.88 | 1.90 | 1.87 | 1.89 |
| probe: p50, p99.9, max, in ms | 2.2, 72, 120 | 0.9, 11, 32 | 0.9, 20, 39 | 0.8, 14, 30 | 0.8, 6.1, 30 | 0.6, 3.2, 7.0 | 0.5, 4.4, 60 | 0.5, 4.6, 71 | 0.6, 5.8, 70 |
| calm spells inconclusive | 36 of 36 | 39 of 39 | 15 of 15 | 22 of 23 | 29 of 42 | 7 of 40 | 2 of 43 | 1 of 9 | 2 of 41 |

- **The first four hours failed.** The first had the late receive, which 0268d47 fixed. The second had the empty receive, which ec80717 fixed.
  The third and fourth had no wrong answer, and broke promise 5: by 6.3 ms, and by 9.9 and 5.7, on crowded cores with a steady control.
  The fourth had new faults, so the same seed dealt another order, and more cores, so the full intensity.
  At ae5b104, 14 minutes (seed 23, 6,775,126 calls) broke it twice more, by 7.9 and 5.8 ms.
- **The fifth passed.** It repeated the fourth's command, `torture --minutes 60 --seed 21 --keep-going`, with the same loads and limits, after the fixes in [stalls.md](stalls.md)
  and [slices.md](slices.md). It reached every kind of fault in the deck. Of its spells, 32 had no slow probe, and one was explained by a stall.
- **That pass is narrow for promise 5.** Nine probes of 199,871 were slow. The worst had 6.2 ms unexplained, on a crowded machine; in a spell with a steady control it would have been a violation.
  How many spells were steady is not in the summary, and some core was stalled for 2.3% of their time. Only 65,249 probes were uncrowded, and their worst had 4.8 ms unexplained.
- At a2be8da the four scenes on request passed too, on four nodes and busy cores: 1,568,426 calls and 25 faults.
- **The sixth failed promise 5,** with the same command, and had no wrong answer. It skipped nothing. One of its seven measured pauses was inconclusive for promise 7.
  Torture's nodes don't use `--loop-core`, so it did not exercise the niceness and the wake-up that 0dd5c9e and f165629 changed.
  **An earlier hour at f165629 has no result.** It was cut off by a restart of the machine, and its record was lost unread.
- **That failure has no known cause.** In round 8 a probe of shard 1 took 9.2 ms, against a median of 0.45. All four programs' calls to that shard waited, for up to 10.5 ms, and ended together,
  while probes of the other five took under 0.8. So it was most likely its leader that stood still, and not the client or the whole proxy. That node was three minutes old, and not the coordinator.
  The cores were not crowded, no sentry was late, and the control was under 0.5 ms late just then. The spell had four cycles, but the record has neither their phases nor the node's own pauses,
  so it can't tell a slice of collection from a pause of the JVM or a wait for a core. [stalls.md](stalls.md#what-is-left) lists stalls of this size that remain without `--loop-core`.
- The machine was less steady than in the fifth: some core was stalled for 6.8% of the spells' time, and the control was up to 13.5 ms late. Of 214,471 probes, 84 were slow, and 64,871 uncrowded.
  Seven spells were explained by stalls.
- At f165629 the four scenes on request passed, on six nodes and 24 cores (seed 549203, 8 minutes): 5,863,681 calls and 31 faults. They don't measure promise 5.
- **The seventh failed promise 5 too,** with the same command, after lambdas were linked at build time. It was interrupted in its tenth round, which was not checked, and wrote no summary.
  Its figures are from the account of nine rounds, and from copies of their calm spells, checked again. Those rounds had no wrong answer, and two measured pauses with no violation.
  They did not reach `directory-outage`, `program-half-cut` or `maintenance`.
- **That failure has no known cause either.** In round 5 a probe of shard 5 took 6.5 ms, against a median of 0.45, on uncrowded cores and with no sentry late. Probes of shards 3 and 4 waited with it,
  and those of the other three did not. Just one node was a member of all three, and it was 73 s old. By its own account its longest turn in that spell was 3.3 ms, its longest JVM pause 0.2 and its longest slice 0.4.
  So no one slice or pause explains the wait. Several turns in a row, a wait for a core, or that node's proxy could. The coordinator had a turn of 5.5 ms at about that time, but was no member of shard 5.
- Of its 44,813 probes, 29 were slow, and 15,481 uncrowded. Four spells had no slow probe, three were explained by stalls, and one was inconclusive, with 5.7 ms unexplained.
  No node reported a slice over 1.7 ms, or a JVM pause over 0.4, in any spell.
- At 4b52575 the scenes on request were interrupted after 3 minutes (seed 404571). `coordinator-cut` passed, in 1,105,926 calls. **`tickets`, `restore` and `new-credentials` have no result there.**
- **The eighth passed,** with the same command and torture unchanged, after the changes in [entry-barriers.md](entry-barriers.md). It skipped nothing, and none of its seven measured pauses was inconclusive.
- **That pass is narrow for promise 5.** Of 203,836 probes, 173 were slow. Fifteen spells had no slow probe, and 24 were explained by stalls. The other two had one probe each with 6.1 and 6.0 ms unexplained,
  which only crowding excused: the seventh failed on as much. In each of those spells a node reported a turn of 5.8 or 6.3 ms, and none a slice over 1.6 or a JVM pause over 0.2. Neither was traced.
- **The machine excused more than in the fifth or sixth.** No spell had a steady control, some core was stalled for 13.3% of their time, and only 31,446 probes were uncrowded. The worst of those had 2.9 ms unexplained,
  against 4.8 in the fifth. So one pass does not show that the cause of the earlier failures is gone. In all the spells, the longest slice that a node reported was 3.4 ms, the longest JVM pause 0.7 and the longest turn 36.
- Six nodes crowd 8 cores, so those runs say little of promise 5, and the bystanders' ratio is flattered: the "usual" p99 is taken just after the loads start. On the small cluster it was 1.1 to 1.2.
- Two runs of the new faults, 8 and 11 minutes on cores that other work kept 100% busy, had 102 faults and 2,730,167 calls. No answer was wrong, but **both failed promise 5**, in three spells,
  by 101 to 231 ms. That is more than crowding may excuse.
- Shorter runs found nothing: 4.0 million calls at d7b1a7c, and 3.0 million at 79ebe05. Three were stopped, with no violation so far, to make way for other work: at 1513e13 after four rounds, and at 0d6713e after none and after five.

On separate machines, with 8 nodes and 3 machines of programs ([the faults](../docs/scaling.md#faults-on-separate-machines)):

| | just before 1513e13 | f50593a | 8a6a34f | a2be8da | f165629 | 4b52575 | 1bec3ed |
|---|---|---|---|---|---|---|---|
| faults; of them, power cuts of all eight | 19; 4 | 17; 4 | 22; 4 | 22; 4 | 22; 4 | 22; 4 | 22; 4 |
| each machine's own check | 0 violations in 4,431,298 calls | 0 in 3,475,885 | 0 in 5,286,978 | 0 in 5,199,001 | 0 in 4,618,022 | 0 in 4,297,736 | 0 in 4,245,930 |
| the joint check | 0 in 159,399 | **453** in 126,105 | 0 in 175,035 | 0 in 178,047 | 0 in 165,609 | 0 in 154,518 | 0 in 154,344 |

The second run also froze two machines of programs, for 10 s each, and all 453 are late calls of those two that span their own freeze. That was
[a gap in the joint check](#mistakes-in-torture-itself), whose new rule was reviewed by someone who did not write it. The third run had the faults of the first, and froze each
of the three machines once. The earlier timetables had not been kept, so its own was new. One freeze fell between loads. Without the pulse's lines its record fails, with 3 late calls.

The last four had one timetable. At f165629 torture drew the seeds 913513, 435691 and 372977, and the faults at seconds 160, 297, 380 and 417 found one or two of the
machines between loads. At 4b52575, whose nodes ran prelinked jars, it drew 390526, 541700 and 305070. **There the partitions at 160 and 270 found all three between loads.**
The freeze at 345 met under a second of one machine's load, and the faults at 247 and 360 met only one machine's. The timetable goes by the clock, and the rounds don't.
At 1bec3ed it drew 397480, 441186 and 530518. **The partition at 270 again met no load,** and the freeze at 345 under a second of one machine's.
The partition at 160 met only one machine's, and the power cuts at 95 and 247 found one or two between loads.
After each of the four, a run from one machine counted the garbage exactly, and passed: in 560,113 calls, in 489,139, in 494,678 and in 443,308.
**An earlier run at f165629 has no result.** It was begun, and its record was lost unread when the machine that drove it was restarted.

At 1bec3ed the four scenes on request passed, on four nodes and an otherwise idle machine of 8 cores (seed 209028, 12 minutes, 3,090,857 calls and 24 faults),
but **`tickets` had no `clock-step`:** that machine lacked libfaketime, and the scene left the fault out without listing it under `skipped`.
It lists it now. The authors then ran `tickets` at 1bec3ed with all six faults, and it passed: 1,184,181 calls, seed 973974.

## Not covered

Other tests, with real processes but no storm of faults, cover a full heap, two lost disks of one shard, typed declarations, `why`, and the HTTP port.
Nothing in torture checks a program that never expires, a full channel, automatic handles, the limits on programs, or the times in
[replication.md](../docs/replication.md#what-happens-when) other than a paused leader's. A replan
that loses its race is not checked to have deserved it. An object that migrates back to its birthplace can't be counted
from outside, so the audit first moves it away again.
