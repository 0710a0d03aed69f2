# Founding a cluster on given states

**Decision.** Restore, salvage and conversion all make a new cluster from copies of shards, by one piece of code. A copy stays where it is, as the
Raft log that it already is, and the ordinary recovery spreads it. The coordinator then takes the shards through logged phases before any program
joins. A loss begins a new *era*, which is the top of every generation, and an absent object of an earlier era is *lost*. The algorithm is in
[the package](../core/src/main/java/io/driftwood/founding/package-info.java).

## The problem

A forced recovery took one shard back in time while all else ran on. Every layer had to survive that: the heap drew where its generations began, the
outbox checked the epoch of each blank, leaders told each other which moves they had forgotten, and a running program put back the declarations
that it remembered. Two holes could only be made unlikely: [tester-tools-16](bugs/tester-tools-16.md) and [forced-twice-types](bugs/forced-twice-types.md).
Both proofs that nothing could close them assumed that the cluster may not stop to look at all its shards, and that the other past may come back. A new cluster may
stop, and never meets the other.

## How a state gets to its members

| option | verdict |
|---|---|
| Replay the chosen copy offline, and write a checkpoint for each member | It needs one machine that can reach every directory, or a new way to ship files, and a second replay that the simulator would have to run too. Not built |
| Make the source the only voter, and let it add the others | Writes would be committed on one disk for a while, and nothing else in replication has ever had one voter. Not built |
| Use the forced recovery | It was being deleted, and needs the incarnations of running processes |
| End the source's log with a configuration of the planned members, and empty the others, marking them as never having counted | Built first, and [wrong for a salvage](bugs/founded-on-one-disk.md): each shard was on one usable disk until it had been copied. A conversion still does it, since its old files stay and its logs are made up |
| **The same, but keep each other copy that is of the source's past** | **Chosen.** An equal log gets the same last entry. A shorter one gets the mark, and the leader extends it as any follower's. Replication gained five short methods and no rule. A converter or an online backup need only write one checkpoint on one node |

The cost is that a founding needs every node that the plan counts on.

The directory always starts empty. It holds nothing that can't be made again, once it has passed over the program ids and cycle numbers that the
shards have seen. To reset those in the shards was the first idea. But a lease's holder and a late mark both carry such numbers, so they must not be used again.

## How "lost" is known

| option | verdict |
|---|---|
| A tombstone in the lost object's slot | The slot may hold another object already |
| A table of lost references in each shard | It has no bound, and nothing would ever free an entry |
| Scan for the highest generation that anything points to, and go above it | An id that a program has kept outside the heap would be missed |
| **One number in the map, which each founding with a loss raises** | **Chosen.** It is in the cluster's first map, so every node and program knows it for certain |

Every shard raises its era, and not only those that lost writes. A shard that went back may point to an object which a healthy shard has since freed, and that
is as lost as any. The price is that an id from before the loss says "lost" even if its object was collected in the usual way afterwards. Only a forged or
expired reference, or `get`, can see that. A generation has four bits for the era, so data can go through 15 losses. A restore uses none.

The first version let the marker follow a local edge by its slot alone, as it always had, since only garbage had stale edges. Now a live object can have one, and would keep
alive whatever came to have that slot. So after a loss the marker compares generations.

## What each phase is for

- **Shards are dormant until SETTLE.** A new leader would otherwise send its outbox and ask for decisions at once. The transactions in doubt would be decided before they were listed,
  and a list that was kept in the shard's checkpoint was the only other way. Now the directory logs it, and a shard keeps 21 bytes.
- **A move whose object is still at its source is called off.** A destination of a later time would answer with the copy that it made then, which may have been freed. Then the object would be lost though its source had it.
- **Then destinations forget all moves.** That replaces the notices between leaders, and the random start of the moves' numbers.
- **PRUNE is repeated,** since a forwarder may lead to a forwarder. To leave dead forwarders to the client was considered, which already detects one by meeting it twice. But `get`, `why`, `exists` and the list of the loss would each have needed the same.
- **SURVEY asks about every reference between shards,** in batches of 16,384, so the count of lost references is exact. That is 8 bytes over the network for each, and only after a loss.

## Collections and types

Collections are named, not mended. To put an empty leaf in place of a lost one would turn "this key is lost" into "this key is absent", which is a wrong answer. An index
can be built again, but only by a program that has its function. To rebuild every index of an earlier era at its next opening was considered. It would block that opening for as long as the map is large, for
indexes that are mostly sound, and fail for a map with a lost value. So the survey names an index if any part of it or its map is on a shard that may have lost writes.
A lost index could not be dropped at all until now.

A running program used to put back the declarations that a loss had taken. No program outlives a salvage, so an object whose declaration was lost can now be read only by the untyped calls.
In return, a type that is declared after a loss no longer costs a read before each write of a field.

## What went wrong

- To keep the other copies was first weighed as a gain in speed only, and put off. Setting them aside seemed safe, since their files stayed. But nothing could use those files.
  The simulator already lost sources in a founding, and its oracle excused the loss, because it took the disks as they then were for the truth.
- The first plan kept an absent node in the placement, as a third member that might come. But a recovery that finds an empty member waits for every node of the placement. The test of `restore --without`
  started that node, so it passed. This was found by reading, while writing the simulator's scene, which now leaves half of the absent nodes down for good.
- A program could have joined with the map from before the founding ended, which has no reserved type numbers yet. It now waits for the later one.
- While forced recoveries and eras both wrote the top of a generation, 3 seeds in 1,000 gave a reference twice. That went with the forced recovery.
- The planted bug that does not wait for the outboxes survived 400 seeds, since deliveries were always quicker than the coordinator's next step. Half of the seeds now hold up one kind of frame between shards.

## Not done

The survey of collections is one program's walk over those that have names. A collection without a name shows only through the lost references that its parts hold. A channel on a shard that went back
delivers again what was received in the lost time, and nothing can mark those messages as repeats.
