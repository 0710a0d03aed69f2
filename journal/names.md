# Names and layout

**Decision.** Where Raft or garbage collection has a word for a thing, the code uses it. No two classes share a name, no more than five
form a cycle, and `ArchitectureTest` holds both. What we still had to coin is in [the glossary](../core/README.md#words).

## The problem

Beside etcd, Go's collector, TigerBeetle and Aeron, the layers and the small files held up, and the names did not. Knowing the field was
no help with `Feed`, `Errand`, `Vouchers` or `Prepayer`, and no source file said SATB, Yuasa or ReadIndex. 55 names were shared by 121
classes. 293 lines read raw fields of a message. 23 of the client's 34 protocol classes formed one cycle.

## What changed

| | |
|---|---|
| Raft | a module, with roles in place of booleans ([raft-module.md](raft-module.md)) |
| the client | layers that point one way ([client-layers.md](client-layers.md)) |
| messages | a class for each, and explicit codes. The bytes were pinned before most of the renaming ([golden-bytes.md](golden-bytes.md)) |
| the collector | all under `gc`; the barrier and the termination test have classes of their own |
| the rest | the benchmark left `cli` and `freight`, JVM tuning is in `server.jvm`, and the prelinker is not shipped |
| results | runs are rows in [results/](../results/README.md), and `docs/` gives only the current figure |

This journal was not reworded. An entry that was rewritten in later words would no longer match the commits that it names.

## Checked independently

A write, a failover and a cycle were followed through the code, from the README and `docs/architecture.md` alone, before reading anything
about the changes. No class's name misled. These did, and are mended:

- The architecture said that nothing is atomic across shards, and did not list the transactions' package or rules.
- It named three classes on a write's path, all in the client, and none for a failover or a cycle. It now has a way through each.
- The glossary lacked over thirty words that the code uses, among them report, mark root, root update, detour, frozen, stretch, patience and inquiry.
  It gave one of the three senses of *home*, and one of the two of *fence*. They keep their senses, since each is natural where it is used.
- `forEachMoving`, "the pins of objects in migration, which are few", had come to include the outbox and before-images, which may be many
  and remote. It is `forEachTransitPin`. The stale comment had hidden [a bug](bugs.md#a-full-outbox-at-trace-stopped-every-member).
- A field called `relay` was the broadcast tree, and not the relay of G11. `witness`, `lane`, `notice`, `vouch`, ARM, seeds and owed lived on
  in variables, comments, tests and the planted bugs.

Left as they are: the offload thread is still called `driftwood-aside`, and some older expressions mix shifts and subtraction without brackets.

## Old and new names

| in this journal | now |
|---|---|
| ARM, armed | BARRIER_ON |
| born, born since TRACE | allocated in the cycle, allocated black |
| seeds (of a mark) | mark roots |
| owed; prepaying, `Prepayer`, instalment, PAID | the remote SATB queue; draining it, `SatbDrainer`, batch, SATB_TRIM |
| quiet, work | passive, activity |
| horizon; old, fresh | outage boundary; pre-outage, post-outage |
| loans | client roots (`ClientRootSet` on a shard, `BorrowedRefs` in a program) |
| notice | root update |
| `Fence`, `Step`, `Answer`, `Stretches` | `ExpiredPrograms`, `GcLogRecord`, `ShardGcStatus`, `SweepBatcher` |
| vouch, `Vouchers` | term check, `ClientReadQuorum` |
| probe, `Confirmations` | READ_INDEX, `ReadIndex` |
| level-up; survey, claim | full-restart recovery; RECOVERY_QUERY, RECOVERY_VOTE |
| frozen (of a member) | recovering |
| roster, cut | configuration, log position |
| `Feed`, `Ledger`, `Tail` | `Progress`, `RaftLog` (or the directory's `DirectoryState`), `EntryCache` |
| `Replica`, `Errand`, aside | `Applier`, `AsyncApplier`, offload |
| `Reconciler`; heir, hand-over | `Reconfigurer`; transferee, leadership transfer |
| copy (on its way), chunk | snapshot, INSTALL_SNAPSHOT |
| `Service`, `Leadership`, `Batch`, `Lookahead` (of a shard) | `RequestHandler`, `ShardLeader`, `ProposalBatcher`, `Prefetcher` |
| `Departures`, `Arrivals`, `Witness`, `Image` | `OutgoingMigrations`, `IncomingMigrations`, `ShardObserver`, `ObjectLayout` |
| charter, census | `ClusterIdentity`; `NodeLiveness` or `ShardStatusTracker` |
| lane | `ShardSession` in a program, `IoQueue` on a disk |
| `Atlas`, `Contact`, `Hints`, `Tempo`, hand | `ClusterMapCache`, `LeaderLocator`, `ForwardingCache`, `BatchPacer`, root set |
| `Fleet`, `Desk`, `Clerk`, `Shift` | `LoadDriver`, `Worker`, `ReplanRunner`, `OpenLoopRun` |
| `Ghosts`, `Dice`, `Weather`, `Duet` | `ShadowShards`, `SeededRandom`, `NetworkProfile`, `StaleReadScenario` |
| `Stagehand`, `Litter`, `Twins`, `Switchboard`, `Sentries` | `FixtureManager`, `GarbageLatencyLoad`, `AtomicBatchLoad`, `FaultProxy`, `CalmSpellMonitor` |

For any other, `git log --follow` on the new file shows the old name.
