# A cycle outlasts an absent shard

**Decision.** Once an outage of a shard has ended, cycles wait for the next, for twice as long (Q8). A mark can end though leaders change between its two waves (G18). Shards are not added in haste while a node is away.
Cycles now go on where nodes keep restarting, and **11 seeds of 12 meet the target of 85%.** The other reaches 89.

**The problem.** `./driftwood simulate --scale 24 --restarts 15 --seed S` takes a node down for 15 s in every 5. Any shard that was silent for 6 s abandoned the cycle, and every return broke the outage boundary.
No full cycle ended in 400 s, and a shard was 99% full.

## When to wait

| option | |
|---|---|
| Always, while there is room | An idle cluster always has room, so one long outage would stop collection, against guarantee 11. And all that is allocated during the wait is old once the boundary opens. |
| For a fixed time | The same price in every outage, and no one time suits both a restart and a zone's. |
| **Twice the longest outage that has lately ended** | Chosen. A first outage is treated just as before. |

A wait also ends when room does, so that partial cycles can still save the heap if this outage is the long one. But if that shard then comes back, only a full cycle can help, and later ones are waited for regardless.

A wait only changes when a cycle is abandoned, which is always safe. That was first put in a model of the protocol: 60,000 runs with waits freed nothing live. A mark that ended without the shard that it had waited for did so in 18 of 10,000.

## What was tried

Each row includes those above it. The figures are the fullest shard in 400 s, which begins at 60%. **A run is chaotic:** any change of schedule gives the same seed other outages, so single figures show little.

| | seeds: fullest, % | what the bad runs showed |
|---|---|---|
| Waiting alone | 1: 96 | The pacer rested for 50 s, and then the mark met a shard that was down for 70 |
| Start earlier, by three waits | 1 to 4: 75, 73, 76, 99 | A partial cycle waited for 70 s, long after its own absentees were back. A wait was denied for room, since the last cycle's wait had been counted as work |
| Neither of those | 4 to 7: 80, 75, 99, 94 | One quick cycle made it forget the outages, and rest |
| Remember them through a calm | 1 to 8: 99, 76, 99, 88, 94, 99, 96, 99 | Marks stood for 200 s. Each wave waited 15 to 30 s for some shard, and by the next another had a new leader |
| G18 | 1, 3, 6, 7: 99, 88, 91, 95 | A rest of 46 s after a partial cycle whose outage was over |
| A full cycle at once then | 1 to 6: 86, 99, 88, 91, 78, 91 | They had 3, 3, 4, 5, 9 and 3 full cycles. One takes 10 s in a calm, and 50 to 210 otherwise |

The wrong guess was that waiting would be enough, as the first three seeds seemed to show. Each later change removes a cause that a trace showed, but these few runs do not show that the last three gain anything.
All were run before a wave's completion was bounded to 4 s, which a hung cycle called for. The second row's figures are the best, and were probably luck: its runs also had the fewest refusals for absent shards.

## Ending a mark while leaders change

G5 asked for the same term in both waves. But the second wave has only to show that each shard, when it was passive, already had every mark that was acknowledged in the first. A count of the batches in its log shows that under any leader,
and G8 lets the new one find the same marks again. Empty batches count too: their marks were dropped as marked, perhaps only since the poll. The count travels in the upper half of the leader's own, so no frame changed, and it is in checkpoints from protocol 11.
The model passed 100,000 runs with the rule, and freed a live object in 36 without the count.

A wave that has had to wait is completed by asking only the active shards again. An idle leader trims its remote SATB queue, or its successor would send it all again, and every log would seem to have news.

## The shards that were added

That left one seed in six within the target, and I set out to make the mark's progress outlast leaders: G10 logs nothing while any destination is silent, so each new leader begins again. First I had `--trace` print each second, and wrote a model of the outages alone.

- The 24 nodes are eight trios. A trio that has lost two is away until all three are up together, as [it must be](restart-safety.md). So some shard is away for 53% of the time, for up to a minute or more.
- In the model, cycles with today's stages, four rounds of marks and four waves met 85% in 91% of 300 seeds. Ending a mark with no wave at all gave 99%. **So the stages were not what missed the target.**
- The traces had 60 to 108 shards. At 75% of the cap, though that was garbage, every node was given one more. Three nodes were away, so the new shards could not keep to trios, and nearly any two restarts then took some shard down.
  Each node that came back had missed that round, and its one cramped shard brought another round for all.

Now that waits for seven eighths of the cap while any node is away, and a node that missed a round gets only its own shard. New shards open only between cycles, so during a waiting one they were of no use anyway.
The price is that a heap which really grows while a node is down has 384 MiB of a shard's 3 GiB to spare, and not 768. To go by what a full cycle kept would be more exact, but blind for as long as none ends.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| before, at `90e1f76c` | 99 | 87 | | | | | | | | | | |
| growth is put off | 84 | 79 | 79 | 78 | 79 | 79 | 80 | 79 | 90 | 75 | 73 | 78 |
| and a cycle waits for as long as it had run | 84 | 79 | 80 | 76 | 77 | 78 | 81 | 80 | 89 | 79 | 74 | 78 |

The last row's rule came from 400 real nodes, where the first silence of 2 s abandoned a mark of 45 s. It is the usual answer to renting or buying: wait until that has cost what giving up would. It makes no difference here.

## What is left

In seed 9 no full cycle ended for 164 s. One was abandoned after a wait of 33 s, 7 s before its shards came back, and the next met four outages in its mark. Logging the marks that a silent shard has not acknowledged, so that G10 could go on, might shorten such a mark. It was not built.
Among 400 nodes outages overlap far less, but that was not run.

Seeds do not reach a mark that is polled while it waits: the planted bug `mark-ends-without-awaited-shard` survived a few hundred, so a unit test catches it.
