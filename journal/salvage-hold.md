# A salvage holds what existed before it

**Decision.** After a loss, every object of an earlier era is a root of the global mark, until `driftwood release-held --force` (H10). The command `held` finds the orphans, and `attach` gives
one a named root. On protocol 10, the operator must choose between finishing the upgrade and doing without a hold.

## The problem

A salvage that lost one root freed all that it led to within seconds, on every healthy shard. If the roots' shard was lost, that was the whole heap. The only defence was a warning to copy the directories first.

## What is held

These were weighed by reading. Only the chosen ones were built.

| option | verdict |
|---|---|
| Run no cycles | Newer garbage would fill the heap |
| Spare old objects in the sweep | An old orphan that points to a new object, or to its own copy after a migration, would be left dangling. This is the planted bug `hold-not-traced` |
| An outage boundary that never ends | Any contact breaks one, and a real outage needs its own |
| A bitmap of what the first cycle finds unmarked | It holds less. But it adds to every checkpoint, and frees what a mistaken repair drops |
| **Take earlier eras for roots** | **Chosen.** A generation already has its era, so a shard stores three bytes. A second salvage only raises the era. A migrant's forwarder is old, and keeps its new copy |

To read each generation as the roots are taken would cost 64 cache misses for a word that a slice counts as four. So the allocator derives a bitmap of the old slots, which is never written.

A salvage with no loss begins no era, orphans nothing, and holds nothing.

Garbage that was half swept at the salvage may point to what had been freed before it. Those references are of an earlier era, so they read as lost.

## Where the hold is kept

The first design had it in the map alone, since only leaders mark, and an old map would only hold for longer. That is wrong. A mark for an object that is marked already is not logged (G8), and a held object is marked
from the start. If the hold ended and the leader changed within one cycle, the next leader would miss a live object that only another shard points to. So each shard logs the hold, and its end takes
effect at the next BARRIER_ON. `hold-ends-in-mid-cycle` plants the first design. The map still has the operator's word, so a release is one commit, and `status` needs no shard.

The census of migrants counts on a full cycle to free the forwarders that second moves leave. A hold keeps them, so the census waits. A shard that hears of the release several cycles before another could still meet
one that the other keeps. That takes migrants from protocol 9 and a further salvage to do harm, and is left as part of [that bug](bugs/salvage-loses-unproven-migrant.md).

## Finding the orphans

| option | verdict |
|---|---|
| List objects that nothing points to | It misses every ring |
| A second colour in the collector | It scales with the cluster, but adds a stage to the mark for a command that is run a few times in a cluster's life |
| Have the command walk from the roots | One round trip for each link of a list |
| **Copy the graph to the command, in pages** | **Chosen.** Two floods find one top for each orphaned graph. Orphans can't change, so the copy need not be of one instant. The command's memory bounds the heap that it can list |

`attach` has the object's shard issue a ticket, as `put-back` does, so setting the root needs no new rule.

## A cluster on protocol 10

Its map and checkpoints have no room for a hold, and a node of the earlier release would free everything as soon as it led.

| option | verdict |
|---|---|
| Hold whenever the era is above 0 | Clusters that were salvaged or converted long ago would begin to hold as their nodes were upgraded |
| Always finish the upgrade | In an emergency, that shuts out every program that has the old client, for good |
| Do without, with a warning | That is the default which was to go |
| **Refuse until told `--finish-upgrade` or `--no-hold`** | **Chosen.** Each gives up something that can't be had back, and only the operator knows which matters. The first is refused if a node that takes part is of the earlier release |

The earlier release's own command still salvages a cluster on protocol 10, with its own warning and no hold.

## How it is tested

The simulator's oracle takes old objects for roots from the salvage until the operator asks for the release, whatever the shards believe. So newer garbage must still go, and nothing that a held object leads to may.
With foundings as the only fault, seed 12 catches each of `hold-keeps-nothing`, `hold-not-traced` and `hold-keeps-newer-garbage`. `SalvageHoldTest` and `LossReportTest` use the commands on real processes.

By hand, a cluster that `d0293a16` had written was salvaged with `--finish-upgrade`. Its hold on 1,000,003 objects outlasted a kill of every node and a second salvage. `held` found their one top in 6.1 s, in a single
run on four cores of a busy machine, with the command's start. The release then freed them. What a hold adds to a cycle's time has not been measured.
