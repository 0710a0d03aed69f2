# A node that comes back

**Decision.** A member is ready by time (R14). A loop's groups replay the log together. A returning member is sent its backlog faster, and the JIT goes first while it catches up. Shards go back in turn.
**At 200,000 replans a second no call fails any more, but the vote takes 12 s or more, and the hand-back costs a p99 of 200 to 500 ms.** [A second look](#a-second-look) has those runs. This table is of the first.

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
- **50 ms.** Only running a leader's code warms it.

**Costs.** A loop that reads its log back keeps 8 MiB more outside the Java heap, and a member that is behind reads up to 1 MiB ahead, twice as much. A small state with costly entries is checkpointed more often.
In a node's first minute the JIT competes with its followers. The steady rate was not timed again.

## A second look

[This script](returning-node/trace-restart.py) samples the restarted node's threads, beside the logs. Each pair took turns on an EPYC that ran nothing else. No call failed at the kill or after it in any of the twelve runs.
Every one refused calls in its warm-up, in which cold planners are given the whole rate at once.

| | votes after, s | p99 of the hand-back's worst second, ms |
|---|---|---|
| as it was | 13.7, 14.7, 14.7 | 339, 303, 527 |
| with the classes and profiles of a training run (`-XX:AOTCache`, `-XX:+AOTCompileEagerly`) | 13.1, 21.2, 16.6 | 234, 181, 384 |
| as it is, with leaders [slowed for their followers](bugs/followers-fall-behind.md) | 24.9, 18.2, 11.9 | 286, 403, 202 |
| with [copies and backlogs sent three times as fast](returning-node/hurried-copies.patch) | 17.3, 10.5, 12.1 | 744, 250, 406 |
| the aim | 8 | 50 |

**Both aims are missed, and neither attempt was kept,** since their ranges overlap those without. The first three runs of the second pair were slower throughout, even before the restart.
To forbid the JIT its traps for untaken branches (`-XX:PerMethodTrapLimit=0`) was tried on nodes of one core: 268 and 246 ms, against 256.

| seconds, in a typical run | what happens | % of a core: the loop | applying | the JIT's two tiers |
|---|---|--:|--:|--:|
| 0 to 3 | two JVMs start, and the log is checked | 30 | 0 | 45 |
| 3 to 9 | copies come, and are loaded | 80 | 25 | 45 |
| 9 to 14 | it applies the log | 55 | 60 | 25 |
| the hand-back's first second | | 98 | 25 | 65, over half of it the first tier |
| the next six | | 98 | 35 | 45, nearly all the second |

- **8 s.** Those threads alone take 17 s of processor time before the last vote, and the node has two cores, of which it uses under one for 3 s. So no pace of sending can bring it under about 10 s. It has to apply less, or run warmer code.
- **50 ms.** The first tier works for a third of the first second, and until it has, the loop interprets. A quarter of all replans wait for that. Stored profiles did not spare it: its first second still had 20 to 30% of that tier.
  What is left is to run a leader's code beforehand, on reads that the leader passes on to be dropped, or on a made-up shard. The first needs a new message, and leaves writes cold.
