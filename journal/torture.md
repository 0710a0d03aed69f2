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
   inconclusive, and only up to a bound. This is the rule. It is also applied in full to any spell that the first rule would have judged.

With `--nodes 3 --programs 1 --intensity 0.4 --only one-node-paused` on 8 cores, 32,073 of 49,857 probes were uncrowded, and the longest
unexplained wait among them was 3.7 ms. Among all it was 8.1 ms, and the raw maximum 18.3 ms, beside a control of 10.0.

What can still hide: a stall of any core excuses every probe at that instant, whether or not it needed that core.
`control_stalled_percent` says how much of the time that was: 8% in that run. And a wait that is convicted may be the JVM's
or a checkpoint's, and not collection's; from outside they look alike.

## What it found

- **Chains of forwarders grew for ever**, in the first round ever run ([bugs.md](bugs.md)). No answer was wrong. Only
  the exact count showed it: 207 objects too many.
- After that fix, 14 minutes with 86 faults and 2.65 million calls found nothing, nor did two rounds that needed seven
  forced recoveries, one of them of the directory.
- **A receive could wait almost two deadlines** at an unreachable shard: 3.8 s against 2 s, once in 305,000 calls, in a
  shard outage.
- **A map's or list's write that went unknown gave a wrong result** once it was resolved: `put` said that it had replaced nothing. It was seen
  in the source while a load for the collections was being written, and that load then showed it in three rounds of three.

Four planted bugs, with `tools/plant-bugs --torture`:

| bug | caught as |
|---|---|
| a write is confirmed from one copy | two calls replaced the same value |
| a deposed leader stays on and answers reads | calls in the opposite order to the clock |
| no write barrier | a held reference reported freed |
| the sweep misses one slot | 4,882 objects stored where 4,881 are reachable |

The stale read is two bugs in one patch, since a leader that has lost its majority normally steps down at about the time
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

## Results, 4 January 2027

Six nodes on one 32-core virtual machine, with each node's file system in memory. Each was run once. The hour had
8 cores of a busy machine. The other two overlapped, on 16 cores each.

| | `--minutes 60 --keep-going` | `--minutes 8` | `--minutes 3 --only one-node-paused` |
|---|---|---|---|
| commit, seed | cc4c8be, 7 | d7b1a7c, 938251 | d7b1a7c, 568370 |
| **violations** | **1** | 0 | 0 |
| calls checked | 13,980,305 | 2,733,899 | 1,295,163 |
| faults; complete cycles | 297; 2,852 | 31; 568 | 5; 150 |
| forced recoveries | 23 | 5 | 0 |
| one node paused: longest wait | 908 ms | 482 ms | 581 ms |
| the same: bystanders' p99 over their usual | 0.77 | 0.89 | 0.91 |
| outages: most stored over live | 2.08 | 1.32 | |
| probe: p50, p99.9, max, in ms | 2.2, 72, 120 | 1.0, 6.7, 12.8 | 1.0, 7.3, 18.9 |
| control's max, in ms | 19.4 | 13.5 | 13.7 |
| calm spells within 5 ms | 0 of 36 | 0 of 5 | 0 of 5 |

- **The hour failed**, on promise 6: in round 18 a receive with a deadline of 2 s was refused after 3,864 ms. It has the
  marks of the late receive above, which that commit still had and 0268d47 fixed. No hour has been run since the fix.
- The 8 minutes reached neither `kill-shard` nor `program-outage`.
- **Promise 5 is not shown.** All 46 spells were inconclusive, even with cores to spare. One hiccup of 1 ms anywhere in a
  spell makes it so, and that can hide a real stall. In the last spell of the third run, four probes of one shard waited 10 to
  19 ms while the control was under 1 ms late. The record can't say whether that was collection, the JVM, the proxy or one stalled core.

## Not covered

A full heap, damaged files, two lost disks of one shard, eviction, and TLS and tokens are left to other tests. A replan
that loses its race is not checked to have deserved it. An object that migrates back to its birthplace can't be counted
from outside, so the audit first moves it away again.
