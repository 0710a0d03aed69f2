# Watches

**Decision.** A watch is a transaction that only reads, run again when its read set changes. The program tells each leader what it *saw*, the leader wakes it once when that is no
longer so, and nothing is replicated or acknowledged. The user pulls, with `next()`. It is `retry` from software transactional memory, over a futex. The rules are W1 to W4 in
[docs/internals/collections.md](../docs/internals/collections.md#watches).

## The problem

A trial as a new user found no way to learn that a shipment had changed, but to poll or to have every writer send to a channel. What was wanted: an object or a key, the latest change,
through failovers and migrations, at a bounded cost for a slow watcher, and with nothing added to the main job's writes.

## The options

These were reasoned about. Only the last was built, so there are no figures for the others.

| option | why not |
|---|---|
| The leader pushes each new value | A value in a push is a reference in transit that belongs to no request, so the collector would need a new rule (G2, L2). The leader would have to hold values back behind locks, and be confirmed first (R2). And a slow watcher needs a queue, or a way to drop one |
| Watches in the log, as in etcd | A sync for each watch, and state that outlives its program. etcd can replay from a revision, and this heap keeps no history |
| A version in each object | Eight bytes for every object and a store for every write, watched or not. Transactions validate by value for the same reason |
| The read itself arms the watch | No digest is needed. But it is edge-triggered: reads are repeated, and a late repeat can arm a watch again after a change whose wake was lost. To be safe it must then read the whole value now and then |
| **The wait says what was seen** | Level-triggered: every loss, of a wait, a wake or a leader, is mended by saying it again. Channels already worked so, with the one condition "it is empty" |

## How it was checked

In the simulator, 400 seeds passed, with 7,282 changes seen and 3,126 wakes that showed none. A leader that takes a wait without comparing it was caught at seed 2, and a program that never repeats its waits at seed 14.
A third planted bug, a program that never checks that its leader still leads, **survived 1,500 seeds**, probably because the workload's other calls find the new leader for it. `WaitsTest` scripts that case instead.
Torture catches a leader that ignores changes to keys, and an index that keeps its old keys. How long a wake takes, and what the one test of a null field costs a write, were not measured.

## What changed on the way

- **The first plan was two calls, for an object and for a key, each with a plain read.** But a plain `get` of a key whose value is on another shard is two reads. Between them a transaction can replace
  the entry and change the old value, and the watcher would see half of it. So the read had to be a transaction. A transaction already lists what it read, and so watching any query
  took less code than two special cases. The price is shared locks when a query spans shards.
- **Pull, not a listener.** The client runs on Java 17, with one loop thread. A listener needs an executor, a rule for exceptions, and a rule for how long a value's handles last. With `next()` the user's thread
  does the read, back-pressure is free, and the handles last until the next value.
- **The hook is in `Heap`, not in `Mutator`.** An abort, a delivery, a forwarder and a free all go around `Mutator`. `Heap.beforeChange` already sees every change, for snapshots. The abort matters: a watcher has seen
  A, B is committed, a prepare writes A in place, the wait arrives and matches, and the abort brings back B. `WatchesTest` has that race.
- **A key's condition is its entry, not its leaf.** A leaf has up to 64 keys, and each write to any of them would cost every watcher a read.
- **The digest is SHA-256, cut to 64 bits.** The data often comes from a service's own users, and with a plain hash they could choose a change that goes unseen. It is computed once for each wait, never for a write or a repeat.
- The channels' own list of who was sent to, and their table of watchers, are gone. A send is now just a change that makes `EMPTY` false.
