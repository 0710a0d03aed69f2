# Reviewing the checks

**Decision.** Each change to a check since `c0f53b60`, and five earlier ones, was read by someone who had not written it. Where strictness had been lost it was put back, except where this says otherwise.

## Changes since `6d3f2db9`

Each was read by someone who had not written it, beside the check of that release.

| check | verdict |
|---|---|
| `MachineFaults` replaces a lost domain at once | **Narrower, and restored.** No group then ran on two replicas for the rest of a storm. The replacement now waits until all heals, unless it would have come at once before. It can't be left out, since R15 allows no repair without it. One of `SimulationTest`'s 1,000 seeds meets this |
| `DomainCheck` skips a founding's undescribed nodes | **Looser than it was meant to be, and restored.** The exemption is sound, since such a node's host is made up. But a member's demand was worked out only when its placement changed, so it outlasted the founding. In three of `RestoreOnSharedDomainsTest`'s four runs, 93 members were never judged again. They are now, and pass |
| `LoadShedderTest` | **As strict.** The rule changed from a quarter of the deadline to two fifths, and the test still pins it to the tick. The other old case is unchanged, and six are new. `OverloadTest` lost nothing by that change |
| `PlanInspection`, and the bench's audit | **As strict.** Each part is still read at its own shard and compared. A batch that fails is read again singly, and a part that was said to be gone counts as wrong even if it is then there. The pieces cover each page once. The reads have 30 s, but the audit never judged time |
| `InheritanceTest`, and two of `OlderWritersTest` | **As strict.** Each move that they made is now refused, as 0.2.0's manual said, and they assert the refusal. Two of the moves that they now make would also pass if the record inherited, but those refusals, and the other keys, tell the two apart |
| `FreedMemoryTest` | **Was looser, and is restored as far as it can be.** For a while it asked only that the helper had some task. It now counts what the kernel gets back, which is 0.91 of what was freed, since live neighbours share pages. Its bound of 0.6 would have let a sweep discard a third by itself, and is now 0.75 |
| Torture's `KeptShipments` | **Stricter for what it is for.** No judgment changed, and it catches its planted bug again. But the cycles that it asks for no longer mark 13 million live references. The outside check's `World` still has those, beside every fault |
| `WatchesTest`'s turn | **Stricter.** It had asserted the bug, that the rest are woken unread. It now pins what the first turn looks at, and that later ones do all the rest |
| `PacketCountTest` after a pause | **A little looser, and restored.** The ratio needs 2 s of samples, but those ran 1.5 s past the old end, which gave the cluster longer to recover. They now end there, and the ratio is 49 where 20 is asked |
| The simulator's price of requests | **Sound.** A request that is refused unread no longer grows costlier with the others, as on a real node. One that runs now costs even if it is never answered |
| `OverloadTest`'s slow leader | **Narrower, and restored.** The leader is as slow, but is now told that its host took the time, which is what the fix acts on. The old scene still fails 1,100 replans, and is back as the test of [slow-leader-refuses-calls](bugs/slow-leader-refuses-calls.md) |
| `NarrowLinksTest` | **Stricter.** Its bytes can't be packed, and the writes must succeed. The network now sends a large frame by windows, as TCP does, and `large-frame-is-silence` is planted for it |
| `LateCommandTest`'s far operator | **Sound.** No fix could have passed the old one, whose frames never arrived. They still wait 50 ms and a listing each |
| `IndexUpgradeTest` | **As strict, for what this build can meet.** The programs of both releases still run throughout. The refusals that it lost were those of protocol 10, which is no longer spoken |
| `UnlistedBirthplaceTest` | **As strict.** It waits a second, so that maps on their way are lost before the link heals. One that arrived would list the birthplace, against the test's premise. No assertion changed |

Three checks were blind.

| what | now |
|---|---|
| `tombstones-left-in-index` survived 400 seeds | It is scripted. `AddedIndexTest.aFinishedBuildLeavesNoTombstone` counts them in the index's own nodes, and catches it |
| The bug planted in `map.expect` | It is `expected-key-not-guarded`, which had been put back. Seed 17 catches it, and passes without it |
| A seed that waited too long made no checks of safety | It now heals, audits and checks its histories, and what those find is its verdict (`World.despiteTimeOut`, `TimeOutTest`). With a time-out forced after the storm, 25 seeds reported nothing else, and one of 25 caught the planted `expectation-not-checked` |

The outside judge let every call be 60 ms late. It now allows 2 ms for the client's timers, and a stall that the program has measured at the call's start or after its deadline. Its first run found [calls-end-a-tick-late](bugs/calls-end-a-tick-late.md).
Its model caught all six spoilt records, and its owners ten kinds of wrong answer when they forgot one write in 300.
On crowded cores the measured stalls are tens of milliseconds, so there it says little. What this review restored or added has had no second reading.

## Changes since `c0f53b60`

| check | verdict |
|---|---|
| The collector's rests | **Sound.** Only idle time after a completed cycle is excused, up to five times its length, so a stuck or abandoned cycle earns nothing. The bound of three cycles is unchanged. It does believe the coordinator about that length |
| The scrubber | **Sound.** The further wait is two readings of that disk, at the seed's page size and latency |
| The last audit's 35 s | **Too wide, and narrowed.** Only a tiny memory budget needs it. The other three seeds in five have 8 s again |
| `ZoneOutageTest` | **Too wide, and narrowed.** Any group in two zones was exempt from 30 s after the cluster began. Now every node of the missing zone must have been away for the grace period, less one heartbeat |
| `GoneForGoodTest` | **As strict.** It judges the same 40 seeds, and perhaps more |
| `SimulatedConversionTest` | **As strict.** Code moved, and no assertion changed |
| `PowerCuts` | **As strict.** Its files now have one time, as after a real power cut. So it says nothing of the check of their times |
| `RollingUpgradeTest` | **Stricter.** It runs the real last release, and its load goes on through `finish-upgrade`. That load now uses the new client, so the old client only adds to counters |
| `GoldenFramesTest` | **Stricter.** It runs under both protocols |
| The simulator's `HandOverTest` | **Stricter in seeds.** Twelve must meet the same 0.94 |
| `LossReportTest` | **As strict.** Only the choice of the doomed shard changed, and it is the same wherever the old code found one |
| Torture's 30 s for a stop | **Too wide, and narrowed.** The manual allows 30 s, which a stop beside a fault may need. The scene of maintenance has a whole cluster, and kills after 10 s again. Torture has never reported a slow stop as such, only the calls that fail for it |

## Earlier changes

| check | verdict |
|---|---|
| `SpinCheck`, for a total of 5 million events | **Looser, and partly restored.** The total failed sound seeds, so it can't judge one. `SimulationTest` now fails if over 10 of its 1,000 seeds pass it. None of 7,000 new seeds did. Waste that is both slow and rare still passes |
| Churn spares the coordinator | **Restored in the simulator.** `ChurnSceneTest` also restarts it once a minute, and `ShortCoordinatorsTest` every 10 s. **Not in torture.** That change was tried on crowded cores, where 14 of 34 restarts took 12 minutes, and the run was stopped with no verdict |
| The power cut waits for both end records | **Restored.** The wait stays, since it checks the scrubber. A quarter of the scenes then lose one record just before the cut. To skip the wait on one disk was tried first, and met the case once in 1,000 seeds |
| No `init` beside a restore | **Not restored.** To order emptied seeds to found a cluster makes a second one, [as the manual says](../docs/operating/deploying.md), and the checks know of only one. `BlankSeedsTest` covers such seeds when they are left alone. `CopyWatch` was off for restored clusters before that change too, and still is |
| Cuts wait for repairs and joins | **Restored.** Both waits now apply only after a salvage, which is their stated reason |

## Checks that this review changed

These have had no second reading.

- **The search for an order** gave up on seed 7013790, and on the new seed 9000425. Its restarts shuffled the last writers, and hoped. `BackjumpingSearch` runs each call as late as it may, and from a dead end jumps back to the calls that wrote the cells at fault.
  It gave up again on seed 67 at `4024a79c`, where seven appends had no answer, and each could have mended a read of the list. With 20 times the dead ends it had not ended in about a minute.
  It now tries again with only a few such calls allowed an effect, and finds an order with two. It did not until a dead end also blamed those that had used up the allowance. That is a proof like any other, so no wrong history can pass by it.
  It explains both. It can only find an order, so the full search of `c0f53b60` still gives every verdict against the product. Fifteen bugs that are planted in collections were run again, and all were caught, twelve of them by the search.

## Four changes that were undone

A second reader judged each of these looser than what it replaced, and `6b91cd61` put all four back. On the product of `88672518`, `SimulationTest`'s 1,000 seeds then pass.

| what had been eased | its seeds, with that undone |
|---|---|
| A clean outage could have one more boundary for each new shard | 285 passes in its run of objects. Others may still meet [new-shard-ages-garbage](bugs/new-shard-ages-garbage.md), which has a test |
| No node went for good while any group had a member suspended | 9004130 passes, though [last-of-directory-needs-salvage](bugs/last-of-directory-needs-salvage.md), which it once met, is open and has a test |
| The slowest disks were made quicker after unseen damage | 7015456 passes. **9000512 fails:** "damage under a running node is not mended". That is before the power cut, where the disks used to be made quicker. Members have their whole logs, and up to 42,000 entries still to apply. No test shows it |
| A relinking seed's remote queue held 200 references, and not 10 | **7005571 fails:** "cycles do not complete under load". An earlier trace found that the queue overflows in every cycle, which G7 then gives up. Guarantee 4 allows that, so the check may be wrong, but it was not replaced. No test shows it |

## Slow replays

Seeds 7015456 and 9000512 did not repair themselves within 40 s of that scene's power cut. Both read 512 bytes at a time from a disk that takes up to 4 ms, with a cache of 1 KiB, and their logs had grown while the scrubber worked.
That is about 200 KB a second, for all of a node's groups. Production reads 256 KiB at a time.

| tried | seed 9000512 |
|---|---|
| Excusing one read for each entry replayed | repaired after 58 s, and failed in the next scene |
| Also for a new leader; also waiting for followers; excusing it in every scene | failed alike. Members that had fallen out of the cache never caught up with the load |
| Mending [hand-over-waits-for-replay](bugs/hand-over-waits-for-replay.md), which those traces showed | repaired after 19 s, and failed in the next scene |
| That, with no excuse, and disks that read at least 1 MB a second from the power cut on | **passes,** and so does 7015456 |

So the limit is still 40 s, and the excuse was deleted. A node whose disk reads no faster than its log grows can't catch up under load, but the quicker disks were [undone](#four-changes-that-were-undone) too.

## Planted bugs

`tools/plant-bugs --scripted` stopped at a patch of a resource, and took a test that throws for one that passes. Both are mended, and all 97 were then caught.
Seven bugs had survived 300 or 400 seeds. Each is now scripted, and was seen to be caught.

| bug | test |
|---|---|
| `root-not-checked-after-write` | `DeletedCollectionTest` |
| `founding-keeps-arrivals` | `RelinkingTest` |
| `contact-at-acknowledgement` | `OneWayOutageFuzzTest` |
| `loops-share-numbers` | `SeveralLoopsTest` |
| `founding-keeps-forwarders`, `lost-edge-keeps-garbage` | new, in `FoundingStepsTest` |
| `pre-outage-not-traced` | new, in `RacesTest`. `OneWayOutageFuzzTest` misses it, though it frees live objects |

## Beside the fixes of the client's hangs

`AdmittedValuesTest`, `ClientMemoryTest`, `FullShardMovesTest` and torture's `new-credentials` were read by someone who had not changed them. `ClientMemoryTest` lets fewer puts in, which is the fix's cost, and now demands that all are stored.
`FullShardMovesTest` fills the shard after the move has begun, and a new case has the other order. It no longer runs on protocol 11, where the bug remains. The others are stricter.

`UnlistedBirthplaceTest` failed when a schedule changed. It healed its network as the other nodes died, so a map that was still on its way could reach the survivors, whose ignorance is its premise. It now waits a second first. No assertion changed.

## Seed 110 at `866f313e`

It failed with "a copy is deleted before it is replaced". **The check was wrong, and nothing was lost.** A node found a checkpoint corrupt as it started, and set all of that log's files aside. It then wrote a segment's own first batch again,
from the copy in the record of the log's end (S12), and `CopyWatch` took that for the overwriting of a kept file. It now allows writes until the log is durable as far as it was found. With that the seed passes all its checks at that commit.

My first guess was that the new head segment had been set aside, and I excused the whole first batch. The seed passed with that too. A second reading found the real write, and that my change would have hidden a kept file being taken for the head.

That reading also found the outside judge's new rule on lateness weaker on crowded cores, so both the old rule and the new now apply. It would have `FreedMemoryTest` ask for 0.85, where 0.91 is measured. It stays at 0.75, to leave room for the JVM's own memory to move.
`CutTest`, `BackupTaker`, the restored checks and the tests of records that were read are as strict as before.
