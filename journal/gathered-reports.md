# Gathered reports

**Decision.** Among more than 24 shards, a program sends its short batches of marks to one shard in each group of about √N, which puts them in its remote SATB queue (G17). And the coordinator
names each shard's term with its question, which stands in for a term check after each report (X11). A report then costs a program about 2√N packets, where it cost up to 4N.

**The problem.** A planner holds a few references on every shard: its pool of blanks there, and the shard's page of orders. So each cycle cost a `MARK` and its answer for each program and shard. A report also ends the
trust in every leader's unchecked replies, so each pair had a `TERM_CHECK` and its answer too. [At 1,000 simulated nodes](seeing-scale.md) the planners were 92% busy, and that was put down to reports.

**That was mostly wrong.** On 100 nodes a planner with the same 6,900 replans a second is 82% busy, and reports are 2% of all packets. A replan's own four packets, its work and the loop's turns take the rest.
Reports can explain only the other ten points. What brings a planner under 60% is [its second loop](client-loops.md#at-scale).

## Options

| | |
|---|---|
| Send nothing where nothing has changed, and have the shard keep the last report | Not built. Pools change with every commit. It would also be state for each program that must outlive a leader |
| The whole report to the coordinator | Not built. It has no log of marks, and one node would take all programs' |
| A relay that passes marks on, and answers when the shards have | Not built. It needs timers and a table for each program on the node. The shards would still hear from it once for each program, unless it waited for the slowest |
| **A shard logs them, as if its barrier had caught them** | Chosen. It is one record, and no new state. The queue is replicated, is due at TRACE under any leader, and goes out with the mark's own batches through a filter, so a page that 120 planners hold is sent once |

- **Only before TRACE.** G5 does not wait for what joins the queue after a leader's latest slice, so a record that is applied behind TRACE does nothing, and is not acknowledged.
- **The queue is bounded,** and a full one loses the cycle. So only up to 256 marks for a shard are gathered, and a gatherer declines what would take it past an eighth.
- **No report depends on a gatherer.** Marks that are declined, or unanswered for four times the session's patience, go to their own shards.
- **The gatherer is one that the program has marks for.** A fixed one for each group would have a program that uses one shard connect to all of them in time, since the place moves with each cycle.
- **`why` asks every shard,** so it finds a program's hold at the gatherer. A shard that gets no report now forgets the last at TRACE. It used to keep it until the next came.

## The term

X11 wants to know that a deposed leader can show only what the current cycle keeps. A follower's word, asked for after the report began, was one proof. The shard's answer to BARRIER_ON is another: it is sent only when its leader
has applied the barrier and been confirmed. A reply of that term was either made earlier, while it surely led, for a frame that the report marks; or it shows edges that existed after that shard's barrier came on, which the cycle follows.
Other shards' barriers need not have been on: an edge between shards keeps its target exported, and so safe from local collection. Only the very term counts, and only for the report of that cycle.

`BARRIERS` is a frame of its own, just ahead of `ROOTS`, and is sent only under protocol 11. A program that misses it reports and checks as in a small cluster. So an upgrade needs nothing more, and a lost frame tries both ways in one run.

## What it gains

Simulated, with TLS, cycles back to back, one loop for each planner, and one seed. It is `5c0913ba` beside the same with this change. Every command has `--network ordinary --rate 833 --orders 256`.
The second row has the 7 replans a second for each planner and shard that 1,000 nodes have. Packets are for each replan, counted by their last frame, in two stretches.

| | reports' and checks' packets | all packets | planners busy | p99, ms | cycle, ms |
|---|---|---|---|---|---|
| `--scale 200 --planners 24` | 0.44 → under 0.03 | 10.1 to 10.6 → 10.3 to 10.5 | 83% → 81% | 4.2 to 4.3 → 4.0 | 340 → 250 to 266 |
| `--scale 100 --planners 120` | 1.5 to 1.7 → 0.12 | 12.5 to 12.7 → 11.0 to 11.3 | 16% → 14% | 3.8 to 4.0 → 3.8 to 4.1 | 315 to 327 → 212 to 226 |

Marks that rode with a write gave its packet their name, so the first column overstates the saving by about 0.1. **It has not been run at 1,000 nodes.** With a real heap a cycle takes many seconds, and reports matter less than here.

Root updates (L2) also grow as programs times shards. In the second row about 0.2 packets a replan end in one. Most ride with requests, and nothing was done about them.

## How it is checked

A third of the seeds have a limit of one shard in place of 24, and so gather. The first 200 sent 23,472 `GATHER` frames, of which 4,681 were declined. Faults that aim at `MARK` hit these too.
Seeds catch `gathered-marks-dropped` at the 4th and `declined-marks-dropped` at the 10th. `gathered-behind-trace`, `barrier-term-outlives-report` and `barrier-term-of-successor` are scripted: no seed was tried on them.
