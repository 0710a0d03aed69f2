# A node that comes back

**Decision.** A member is ready by time (R14). A loop's groups replay the log together. A returning member is sent its backlog faster, and the JIT goes first while it catches up. Shards go back in turn.
**At 200,000 replans a second the hand-back still costs a p99 of 250 to 400 ms, and [now and then calls](bugs/cold-hand-back.md).**

| | 0.2.0 | now | aim |
|---|---|---|---|
| calls that failed in a kill and restart at that rate | 8,690, 0, 0 | 0, 0, 21,860 | none |
| seconds until the node votes in all its shards | 30, 19, 32 | 12, 14, 15 | 8 |
| bytes read by then, over its files | 3.1, 2.5, 3.8 | 1.4, 1.5, 1.4 | 1.5 |
| p99 in the hand-back's worst second, ms | failures, 433, 335 | 248, 414, failures | 50 |
| with 16 shards a node: seconds until ready | 29, 29, 34 | 16, 12, 12 | |
| and bytes read, over its files | 10, 10, 11 | 3.0, 1.9, 2.0 | 1.5 |

The builds took turns on a quiet EPYC, whose host took at most 0.34 s in a run at the peak. [Every run](../results/restarts.csv) is recorded. No answer was wrong.

## Where the time went

The restarted node's threads were sampled each second, beside the nodes' logs. In 0.2.0:

| seconds | what happens | the loop's core | the second core |
|---|---|---|---|
| 0 to 3 | the JVM starts, and the log is checked | | |
| 3 to 7 | it is sent copies | 70 to 80% | |
| 7 to 30 | it applies, and from about 12 s reads its log back | 30 to 40% | applying has 60 to 70%, and **the optimizing compiler 10%** |
| then | the hand-back | full | 0.3 s of the first tier, and 3 s of the second |

Warm, the same applying takes about 40% of a core. So it ran slow code because the JIT had no time, and the JIT had none because it ran slow code.

## What each change gains

Each pair took turns, three runs each. Only the pairs can be compared.

| change | votes after, s | MiB read | runs in which the hand-back failed calls |
|---|---|---|---|
| ready by time, `b6f3708d` | 29, 28, 26 | 5,400 to 7,000 | 1 |
| and shared reads, and applying on an idle loop, `57bf12d5` | 21, 23, 19 | 3,900 to 5,400 | 1 |
| a faster backlog, and a learner puts off its checkpoints, `5d94c371` | 22, 19, 23 | 2,900 to 5,200 | 2 |
| and the JIT goes first, `25b6ef9f` | 17, 14, 12 | 2,300 to 3,000 | 0, but one failed 2,842 at the kill |

The third row shows no gain by itself, as in [the earlier attempts](restart-at-the-peak.md#a-quicker-return): a learner that runs slow code can't take more. It stays because the JIT's share was tried only on top of it.
Handing back in turn does nothing with four shards, and has been run only in the simulator.

## Choices

- **Readiness is timed in laps,** with a reckoning from the mean cost of an entry for a burst. A reckoning alone misses a slow disk.
- **No format changed.** An acknowledgement's two flags carry it: one lets a learner vote, and the other lets it be handed the lead. Under a load that fills a core a learner might never be ready, so after 30 s the former rule promotes it.
- **Reading only each entry's own blocks** was rejected on paper: small entries would take a read each. So the groups keep within 3 MiB of the hindmost, and the last 8 MiB that were read are kept.
- **The first joint replay failed** with 16 shards on crowded cores: it read 23 GB, as before. Its reads were a page each, it gave up unless each leg halved the distance, and members that had been sent a copy read by themselves, ahead of the rest.
- **Turns are counted only while a group could be handed back.** A plain delay would run out during a mark, and all would go as that ended, as they did [at full size](time-at-full-size.md). Groups go two to a tick, by their numbers, so 400 take 16 s of such time.

## What stands in the way

- **8 s.** The node has its copies after 5 to 9 s, and they are seconds old by then. After that its loop is 60 to 90% busy until it votes.
- **1.5 times its files, with many shards.** A start checks the whole log before any member may report, and the replay reads it again. That is twice.
- **50 ms.** Only running a leader's code warms it: see [cold-hand-back](bugs/cold-hand-back.md).

**Costs.** A loop that reads its log back keeps 8 MiB more outside the Java heap, and a member that is behind reads up to 1 MiB ahead, twice as much. A small state with costly entries is checkpointed more often.
In a node's first minute the JIT competes with its followers. The steady rate was not timed again.
