# Building a plan: in steps, or with references reserved ahead

**Decision.** Reserve references ahead, so that a plan takes two rounds of writes and not three. That lowered the p50 by 0.5
to 2 ms.

**The problem.** A plan's links go both ways, and 88% of plans span shards. An object can't point to one that has no reference
yet, so two shards can't each be written once, unless the references come first.

**In steps** (`--build steps` up to `7090b93`, and the `baseline` commit). Allocate on each shard, with the links between shards null. Then set
those links. Then publish. That is three rounds of writes.

**Reserved ahead.** The client keeps a pool of blank objects for each shard that it is using. The planner
asks for blanks when it starts its read, so they cost no time. One round fills the other shards. The order's own shard is written
in the batch that has the compare-and-set. That is two rounds, or one if the plan is all on one shard. Only an object with a link
to another shard needs a blank: the rest are allocated in their batch.

The remote writes can't share a round with the compare-and-set, or a reader could follow the new plan to a blank.

**By counting**, a plan on *k* shards takes 2*k* + 1 write requests in steps, and *k* with blanks, plus its share of a refill.

**Measured** with one planner at 15,000 replans/s, `--plain`, two runs each, side by side on a machine that other work had
overloaded (a load of about 100 on 32 vCPUs):

| | kept up? | replans for each client CPU second | for each server CPU second |
|---|---|---|---|
| in steps | no: 30,395 and 21,223 misses | 12,109 and 14,620 | 9,815 and 9,219 |
| reserved | yes | 32,764 and 29,054 | 10,987 and 10,099 |

The client's figure for steps is made worse by its backlog. These runs show which way it goes, and not by how much.

**Measured again** at `67b3d29`, at a rate that both sustain, taking turns on cores of their own. Other work still shared the disk.

```
./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --planners 4 --rate 40000 --warm-up 12 --seconds 8 \
  --build steps
```

|  | p50 ms | p99 ms | median second's p99 | replans a server CPU-second | packets a replan |
|---|---|---|---|---|---|
| in steps | 7.6 / 6.9 / 6.4 | 20.0 / 19.7 / 25.3 | 18.5 / 19.1 / 21.8 | 8,533 / 8,246 / 8,218 | 5.7 / 5.9 / 5.9 |
| reserved | 5.6 / 6.4 / 4.5 | 19.6 / 20.5 / 14.6 | 19.7 / 18.7 / 12.6 | 8,727 / 8,907 / 8,655 | 5.1 / 4.6 / 5.6 |

Steps had the higher p50 in every round, by 0.5 to 2 ms, and took 2 to 8% more server CPU and about 5% more client CPU. That is far
less than the overloaded runs suggested. The difference in p99 is within the noise. `--build` was then removed.

**Chosen: reserved ahead.** Its price is that blanks in pools count as stored objects and not as live ones, and that a planner
which turns to a new shard waits one round for its first blanks. Steps remain as `Graph` in the client, which is simpler to use,
and which the loader uses, where a round is shared by 128 plans.
