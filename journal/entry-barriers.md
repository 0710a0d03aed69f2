# The slow turns after a phase of ZGC

**Decision.** Collect a node's Java heap half as often, for 48 MB more memory, and let a read go round a follower that stands
still. The slow turns are rarer, and no shorter.

**The problem.** With [lambdas linked beforehand](prelinking.md), torture's hour at `4b52575` still broke promise 5, by 6.0 ms. Three shards' reads had waited together. The one node that they shared had had a JVM pause
of 0.2 ms, a slice of 0.4 and a turn of 3.3 in that spell. Nodes that had no pause in it had no turn over 1.2 ms. We had known such turns since [the third look](stalls.md#third-look-follow-the-slow-probe), and not their cause.

**How we knew.** Looking at slow turns one at a time had given a handful of samples each. So we forced a collection every 0.7 s, sampled the loops 10,000 times a second, and added up the 8 ms after each of 168 phases.
The JVM's own code took 2.2 ms of them, against 0.25 at other times, and **1.5 ms was one function**, `BarrierSetNMethod::nmethod_stub_entry_barrier`.

ZGC arms every compiled method when it starts marking, and again when it starts relocating. The first thread to enter one then patches it, and must serialise the processor. Without the `SERIALIZE` instruction, as on these EPYCs, that
is a `cpuid`, which traps to the hypervisor: 3.9 µs in a tight loop here. A probe on that function counted 200 to 350 entries in the 10 ms after a phase, and up to 460. They fall on two or three turns in a row, and a request can wait for all of them.
No option of the JVM turns it off. Bare metal, or a processor with `SERIALIZE`, should pay much less; we had neither.

That the hour's probe met this is likely, and not proved.

## Options

| | | |
|---|---|---|
| G1, whose young collections arm nothing | At 100,000/s with 24 MB young, pauses of 3.0 ms at the median and 7.5 at most. One run, on busy cores. | Worse. |
| Serial or Parallel | Under G1 a twentieth of the garbage was promoted, so they would stop for a full collection every minute or so. | Not tried. |
| Fewer compiled methods on the path | See below. | Too little. |
| Less garbage | A follower's profile is flat: the largest item is 13%. | Not done. |
| **Fewer collections** | A heap of 192 MB for 144, and survivors promoted at once. With a soft limit of 176, torture's six nodes made 0.31 collections a second, against 0.66. We then set it to 192. | Chosen (`1bec3ed`). |
| **Go round a follower that stands still** | A read waits for one follower's [vouch](reads.md), so a node's stall held up three shards. Now the other follower is asked when the first is 0.5 ms behind the leader. | Chosen (`1bec3ed`). |

Entries in the 10 ms after relocation starts, on five nodes side by side under torture's load, about 31 collections each:

| | median | most | seconds of C2 |
|---|---|---|---|
| as it is | 208 | 405 | 5 |
| C2 five times sooner | 191 | 302 | 9 |
| inline rare calls too | 231 | 386 | 7 |
| both | 200 | 362 | 12 |
| both, and larger methods | 174 | 340 | 15 |

## What it cost, and what is left

**The turns are rarer and reach fewer requests. They are no shorter.** One took 6.6 ms in 270 s of calm, and a leader's still holds up its own shard.

The hour at `1bec3ed` [passed](torture.md#results), narrowly, on a noisy machine. One pass can't show that the cause is gone, and we know that it is not.

The heap is 48 MB more for every node, where memory already missed its target. We put the promise first.

Old (`f165629`) and new (`1bec3ed`) were compared with data in memory, so this covers prelinking too. Times are p50 and p99, in ms.

| | old | new |
|---|---|---|
| 130,000/s, in turn | 2.40, 6.5; 2.35, 5.1 | 2.58, 7.7; 2.92, 7.1 |
| 120,000/s on a smaller graph, side by side and then swapped | 1.73, 4.0; 1.19, 27 | 1.60, 3.7; 1.24, 48 |
| 10,000/s | 0.93, 2.2; 18.5 packets a replan | 0.94, 2.4; 18.4 |

So a loss is not ruled out. Four more runs side by side said nothing: both clusters fell far behind in each, whatever their build, with half their cores idle. We suspect two clusters' logs in memory, and did not trace it.

## Wrong guesses

- *No one function stands out* (the third look). One is two thirds of it. We had too few samples of each turn, and did not add them up.
- *Linking was the last of our own causes.* It was the commonest, and the hour failed after five rounds.
