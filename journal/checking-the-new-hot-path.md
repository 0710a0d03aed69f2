# Checking the new hot path

**Decision.** The rewrite since `5c0913ba` was checked independently, in about 40 minutes: by records of real processes under faults, by reading, and by judging each changed test.
No confirmed write was lost, and no live object freed. One answer was wrong, a cycle could hang, and three checks had become weaker.

## What was found

| | |
|---|---|
| A cycle stayed in MARK for good | `simulate --only collections --seed 118`, at `4af9f928`. After a slow wave the coordinator asked only the active shards (G18). They were waiting for one that had given the cycle up since, and ignored their marks. A trial with a bound on that passed the seed. Reading the change for safety alone had missed it |
| `map.changes` gave a key that had not changed | It takes a map of a sealed type, and an equal record with a list of handles. Such a read follows no list, and the comparison took two lists that it had not read for different ones. No change was missed |
| The outside check, and torture's ledger, read plans only along edges | A [home's copy](home-copies.md) could then hide a part that had been freed. Both now read originals by their handles too. The bench does so only in its last audit, so it no longer sees a freed part of a plan that has been replaced since |
| `OverloadTest` asked for less | Its two limits had been 99% and 94% of the most that those clusters did. The raised ones were 87% and 91%, of 18,400 and 16,500 replans a second. It passes at 18,000 and 16,000, which it now has |
| A renumbered rule had also renamed a promise of the outside check | It had two G17s, and no G16 |

## The runs

Each had eight cores of a crowded machine, for at most four minutes, so none judged the 5 ms. The promises are in [tools/outside/promises.md](../tools/outside/promises.md).

| seed | near | with | faults that were reached | calls | broken |
|---|---|---|---|--:|---|
| 7101 | `5845e481` | `--loops 1,2` | power_cut, pause and kill_majority twice each, kill, mixed, leader_cut_from_nodes, pause_programs | 559,355 | D64 |
| 7102 | `654495b1` | `--nodes 4 --earlier`, from `d0293a16` | upgrade_from_a_release, kill | 580,809 | D64 |
| 7103 | `654495b1` | `--grouping always`, and 30 shards, so that reports are gathered | one_cut_link, split, transactions_in_chaos, collections_in_chaos | 500,529 | D64 |
| 7104 | `42ab43d5` | torture, `--grouping always` | kill-shard, partial-cut, kill | 250,318 | none |
| 7105 | `42ab43d5` | `--objects 20000` | lost_disk_and_power_cut, pause_with_busy_accounts, shifted_wide_object, busy_bookings, kills_during_starts | 557,622 | G8 D7 D8 |
| 7106 | `23aa2d38` | torture, `--loops 2 --tls` | kill-all, old-disk, old-disks-all, pause | 624,636 | none |
| 7107 | `e552a412` | `--grouping thrifty --objects 20000` | grow, kill_program, pause, power_cut_in_checkpoints | 346,037 | B7 G6 G7 D7 D55 D64 |

D64 looks like [channel-outgrows-capacity](bugs/channel-outgrows-capacity.md), and was not traced again. In 7105 the three shards of the emptied node waited for an operator, which is [tester-core-1](bugs/tester-core-1.md). The first run did not yet read originals.
In 7107, 18 contended transactions took over a second beside a paused node, five of them over 1.5 s, and two calls passed their deadlines by some 70 ms. That looks like [standing-queue](bugs/standing-queue.md): a transfer's median was 63 ms in that run, against 11 to 15 ms in 7101 and 7105.
No control was run on the older code, so a regression is not ruled out.

Two throwaway programs went where those loads do not:

- **Members of two releases must reach the same state from one log.** The logs of 60 seeds of 0.1.0's simulator were applied by today's `Shard`: 382,022 entries, and all 127,185 digests were equal, at `654495b1` and at `23aa2d38`. The other way round, so were 3,968 of 11,939 entries.
- **Key-only indexes.** For two minutes, six writers changed pairs of keys on an embedded cluster, beside searches, a watch of a search, builds, purges and `spread`, with 14 kills and pauses. There were 44,000 writes and 482 moved leaves, and 14 audits found each index equal to its map.

**Not run:** views or `spread` on real processes under faults; salvage and restore; zones; an overload; any bound on time, on a quiet machine.

## What was read

No broken rule of safety was found in the home's copies (X15), the lent mark (G15), finished objects (G16), gathered reports (G17), ending a mark under new leaders (G18), reaping, entries that are applied where they lie, the remembered address,
guessed edits (B12, B13), `Attempt` or `Anchor`. The lock table and routing were only skimmed. One doubt is left, from reading alone. If two nodes of a host share their anchors, and one takes the address of the other while that is down,
the other's disk can later be called old. That costs a refill.

| changed check | verdict |
|---|---|
| `DomainCheck` notes syncs in the middle of a turn | As strict. It still counts only what is on a disk |
| The oracle holds a shard from its first step of a founding | Right. The seed that led to it was replayed: the sweep was in the former cluster's log |
| `readOriginals` | Needed, and it also compares each copy with its original |
| `UncheckedReadsTest`, `AnchorTest`, `RootReportTest` | Stricter |
| `BusyOutboxTest`, which is gone | `HomeCopiesTest` has three of its four cases. The fourth was of a rule that has gone |
| `PacketCountTest`, `DearPacketsTest` | As strict, for reads that still leave the order's shard |
| `FloodedSatbQueueTest` lets nine writes pass, and not five | It follows the new rule. With `MarkOutlivesLeaderTest` and `LargeObjectWritesTest` it now runs only under protocol 11, though an upgrade still runs the older barrier |
| The simulator's searches accept an index from before a salvage being refused | Narrow: it needs a loss, that message, and an index that may be undeclared |
| Torture's bound on memory is 64 MiB higher | It follows the documented budget |

The replan's job and its driver are unchanged, and so are the peers. Planners of the blocking job now share their cores in another way, and `growing` calls `spread`, so older figures of those two do not compare.
