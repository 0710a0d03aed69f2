# Collecting through an outage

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
