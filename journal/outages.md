# Collecting through an outage

**Decision.** While a shard or a program is absent, go on collecting the objects that were born since it left, which it
cannot know of. That costs one bit for each object.

**The problem.** At 5 million allocations a second, a heap of 2 billion doubles in about seven minutes. One
unreachable shard, or one planner that hangs with nine minutes of lease left, would stop every cycle for that long.

| option | |
|---|---|
| Short leases; give up on absent shards | A guess, and a wrong one frees live objects or expires a healthy program. |
| Treat all that was ever exported as a root, and trace among the rest | Sound, but a cross-node cycle is exported by definition. It would free only what local collection does. |
| Record which shard each export went to | A set for each object, and a message for each copy of a reference. |
| **A horizon: the absent cannot know what was born after they left** | One bit for each object, and no cost until an outage. Old garbage must wait. |

The rules are Q1 to Q4 in `docs/collector.md`. Three things changed on the way from the model to the code.

- **An unanswered read is not contact.** In the model, letting go of any request to an absent shard breaks the horizon.
  Real programs give up reads there many times a second, so no horizon would have lasted for one cycle. A read names
  only the absent shard's own objects, so it can tell that shard of nothing new.
- **Which objects are new is replicated.** The model keeps it at the leader, and counts everything as old after a
  failover. Outages and failovers come together, and the bit costs the same on a follower.
- **Only silence makes a party absent.** We considered also excluding a party that is heard but makes no progress, as
  in a partial cut. But such a party is nearly always in contact with programs too, so it would break each horizon at
  once, and the return to full cycles would only be delayed.

## A program that is heard, but can't reach a shard

On separate machines one such program held a cycle in ROOTS for 96 s. Its marks for that shard, and its unanswered writes
there, could not get through, and it was not silent.

| option (weighed on paper) | |
|---|---|
| Count the program as absent, or the shard | Each is still talking to the others, which is contact (Q3). Under load no horizon would last one cycle. |
| Have the program stop all its calls | It turns one unreachable shard into a dead program, for the collector's sake. |
| Route all its requests through another node | Useful, but then a write to a shard that is out of reach can no longer be refused. |
| **Send only what the report waits for through the coordinator (G10)** | Cycles stay full, and the argument for safety is untouched. |

A program uses the detour for one shard at a time, at most every 5 ms, so a slow network can't bring everything to the
coordinator. The simulator's `program-half-cut` demands four full cycles under such a cut. Its first version failed seed 104
with "garbage outlived three cycles", wrongly: a read of a path was stuck halfway, and held the object that it had come to,
which the workload's books don't show. The next version took that program's marks at their word, and a review
showed that this let a planted leak through (`leak-while-detouring`). Now only what an open read can have reached is exempt.

## A program that reaches shards, but not the coordinator

It is silent, so it is counted absent; and it is in contact with shards, so it breaks each horizon. At 1,000 nodes that began and
abandoned 180 cycles. In the simulator, cutting one program from the coordinator's node stopped cycles in 20 seeds of 30.

| option (weighed on paper) | |
|---|---|
| Have shards refuse an absent program | The horizon would hold, but reads and writes are promised to go on without the directory (R7). |
| Wait for its lease to end | Ten minutes without collection, and then a healthy program is expired. |
| **Let any node carry its frames to the coordinator (G11)** | It is one more link, so the argument for safety is untouched, and G10's frames serve. |

The coordinator's node usually leads a shard too, so a detour (G10) can itself be relayed, once. A program tries nodes at random until one
works, and goes on trying the direct way. `program-coordinator-cut` demands four full cycles under such a cut, one way or both.

Joining is not relayed. A coordinator that first hears of a program by a relay does not count it against its token's limit.
And a program that is silent because it is overloaded, as those at 1,000 nodes were, may be no better heard this way.
