# Loose ends

**Decision.** Keep each failure or lead that had no bug's file, as it was written, with what became of it: **fixed**, **no bug**, **open** with a file in [bugs/](bugs/README.md), or **not traced**.
A seed gives another run once any schedule changes, so replay it at the commit that is named.

## The 23 that were left at `6d3f2db9`

An independent check numbered them. A verdict is from reading, unless it names a run. **Much is still not traced,** but none of that is a loss or a wrong answer.

| | what was seen | verdict |
|---|---|---|
| U1 | Seed 9315 lost confirmed writes | **Fixed:** [repair-puts-majority-on-one-host](bugs/repair-puts-majority-on-one-host.md) |
| U2 | The audit at full size never ended | **Fixed:** [it goes in pieces](audit-in-pieces.md), and took 85 s at full size |
| U3 | No backup had finished at full size | **Fixed in part:** [backup-starts-again-from-nothing](bugs/backup-starts-again-from-nothing.md). [400 shards and 20 GiB](../results/large-backup.md) were backed up beside restarts, and restored. 175 GiB **has not been run** |
| U4 | A zone's restart failed 745,000 calls at 400 nodes | **Mostly fixed,** with [shards going back in turn](returning-node.md). The [next run](time-at-full-size.md) failed 812, which are **not traced** |
| U5 | 0.6% failed at 400 nodes with no fault | **Mostly fixed:** 143 of 84 million did in that run, and none for the pause or the coordinator's death. Most later ones were [starved-leader-refuses-calls](bugs/starved-leader-refuses-calls.md). The 143 are **not traced** |
| U6 | 1,000 nodes failed 5% | **Not settled.** [Packets are now saved](scarce-packets.md), but only the simulator has run at that size |
| U7 | A relay that is cut off holds its senders for 9.5 s among 400 nodes | **Not traced,** or measured again |
| U8 | A collapse from cold, with collector turns of 42 and 47 ms | **No collapse:** [it passes by itself](slices.md#the-overload-from-cold), and the longest turns are now 11 ms. Why more of its misses are not refusals than in 0.2.0 is **not traced** |
| U9 | A restarted node took 25 s to vote, and calls failed | **Fixed in part:** it takes [12 to 15 s](returning-node.md). [cold-hand-back](bugs/cold-hand-back.md) is what is left, and **has no test** |
| U10 | A follower stayed 800 MB behind on a stalling disk | **Probably fixed:** [followers-fall-behind](bugs/followers-fall-behind.md) and [slow-replay](bugs/slow-replay.md). Such a disk was not tried again |
| U11 | Torture's waits of 13 to 63 ms, and seed 9402 | **Not traced.** The nodes had fewer cores than the promise asks for, but there was no control |
| U12 | 165 slow calls beside one fault, and 21 past their deadlines | **Open,** by their symptoms: [standing-queue](bugs/standing-queue.md) and [queued-moves](bugs/queued-moves.md). The 21 are **not traced.** The judge now measures stalls, which would tell |
| U13 | Calls failed as credentials changed | **One cause is fixed:** [withdrawal-deposes-every-leader](bugs/withdrawal-deposes-every-leader.md). Those three seeds may have had another, and are **not traced** |
| U14 | A zone's restart failed 25 calls | **Open:** 21 were standing-queue. Six restarts under a load with no conflicts later failed none. Four calls of a long transaction are **not traced** |
| U15 | The `embedded` tests once never ended, an import was slow, and two scripts don't finish | **Not traced.** A blocked caller now times its own wait, so a lost answer would fail its test |
| U16 | Seeds 11008981 and 11014487 | **Open:** [small-queue-stops-cycles](bugs/small-queue-stops-cycles.md). Replayed at `d0293a16`, their queues hold 10 references, and shards give up 61 and 99 cycles. With production's queue both pass. Seed 1336 had that queue too |
| | Seed 11013455 | **Open:** [tester-core-1](bugs/tester-core-1.md), and nothing is lost. Replayed there, the scene deleted a file that did not matter yet, and so called the disk mended. It was a checkpoint by the power cut 200 ms later, and the simulated operator had no leave to act |
| | Seeds 11000836, 22008675 and 266 | The first two are **probably** slow-replay, which is fixed. The last was of a state that was never committed, and **can't be traced** |
| U17 | References may repeat after two restores | **No bug.** They may after one too (H9). So an id names its cluster, and a restored one refuses all others (H11, `FoundingPlanTest.aRestoredClusterTakesOnlyItsOwnIdsEvenAfterASalvage`). To convert an id is right only if it is from before the backup, and no shard that was added since has such an object. **What remains** is in the guarantees: some clusters that 0.1.0 restored or salvaged have no record of a restore, and take a bare id. Nothing on their disks could tell |
| U18 | Two gaps in anchors | One is **fixed,** and the change of address is **no bug:** [stuck-group-shields-former-disk](bugs/stuck-group-shields-former-disk.md). Both were shown only in virtual time |
| U19 | A second salvage may lose writes | **No bug.** It loses only a write that was left on one disk by the first loss, when that disk goes too, and it says so first. What was on two disks stays on two, which the simulator checks in foundings that it interrupts ([founded-on-one-disk](bugs/founded-on-one-disk.md)) |
| U20 | Frames that are dropped between loops are not told to credit | **No bug.** Nor are those that any link drops. The program finds the loss, and sends them again (A5) |
| | A slow relay, a slow disk that went unnoticed, and a network that slows a hundredfold | **Not traced,** or measured again |
| U21 | `/ready` opened with all four shards a voter short | **Probably no bug.** Of four settled nodes, the one that was away has only three of them. The script counts all four if its `status` prints nothing, and its links were throttled. That is not shown |
| U22 | Paused nodes stopped cleanly as they woke | **Not traced.** Only a signal does that, and two unrelated clusters once had one in the same second |
| U23 | Writers' p99 beside a view, a slower `add`, and one deadline for bulk calls | The first two are **not traced.** The last is **no bug,** and the changelog says what to do |

## Two seeds of 4,000, at `42db0915`

| seed | it says | what is known |
|---|---|---|
| 5100985, 5100300 | a committed entry was lost; `NoSuchElementException` | **No bug.** The simulator is mended. Its operator ordered the emptied seeds to found a cluster while another was being founded on restored disks. The nodes' maps showed two clusters, and the checks took one for the other. Both seeds pass with that order left out |

## Other leads

- **400 nodes on a slow network refused over half of Larchmont's load,** at `ff8772ee`, and `status` called sound links down. Relay groups probably fall apart there ([the run](full-size.md#why-the-rate-is-missed)). No test shows it yet.
  - **Fixed,** as [sound-links-called-down](bugs/sound-links-called-down.md), though the whole collapse was never reproduced.
- **Waits beside a paused node on a slow network** break the outside check's B7 and G7, as they do at `8f28e373` ([the runs](../results/outside.md#with-leases)). One run of torture broke promise 7 too, with a replan that waited 2,019 ms on a crowded disk. Neither was traced.
  - **Not traced.**
- **A backup of format 2 or 3 that mixes two stops** can still pass, if the older shards have had a forced recovery, or if the cycles tell nothing and no newer shard points to a slot that they had yet to use ([why](converting.md#directories-from-two-stops)).
  - **Open:** [two-stops-converted](bugs/two-stops-converted.md).
- **[tester-core-1](bugs/tester-core-1.md) costs more than it did.** If one member's log is lost and the power cut tears another's last write, nothing proves that no write is lost. That took `recover --accept-loss` for the group, and now takes a salvage of the whole cluster.
  The outside check has no step for it, and stops there. Since [the log is written once](writing-once.md), a power cut can do that only to a batch that is copied: one within a single block, or on a disk whose syncs take over 5 ms.
  - **Open,** and now in that bug's file, with a test.
- **`StuckDisksTest` passes though a leader ignores `NO_ROOM`,** and its two tests of that did at `b22995f8` too. So they don't reach `Progress.lacksRoom`. `ShortOfRoomTest.aNodeWhoseDiskIsTooSmallReturnsOnceTheHeapIsEmptied` and `andIfAllOfItsStateIsStillInItsLog` do, and both fail if it is ignored.
  - **No bug.**

## Since the new data path

- **Seed 1336, at `ba1ecb13`,** runs out of events. Its barrier's queue holds only 10 references, and 71 cycles are given up for 7 that end. Whether credit has weakened the holding back of writers (G9) is not traced. Such a queue overflows long before G9 acts, which takes a frame of 4,096 cuts. Production's holds two million, so that takes eight of the widest objects at once, or a silent shard. This is from reading.
  - **Not traced.** Seed 7005571 had the same queue, and [still fails](reviewing-the-checks.md#four-changes-that-were-undone). Seed 1336 passes on the product of `88672518`.
- **The new commit, at `a554449e`,** wrote 18% more to the disk and raised p99.9 from between 9 and 20 ms to between 20 and 24, at 100,000 replans a second. Neither is explained.
  - **Not traced.**
- **The only run of `bench --planner-loops` on crowded cores collapsed** after an overload. The planner's heap has been made larger since.
  - **Not traced.**
- **A lost reference keeps whatever has its slot alive,** since a mark from another shard now goes by slot. After a salvage that can keep garbage for as long as the reference is stored.
  - **Fixed.** After a loss, marks check generations (`Tracer.checksGenerations`). `FoundingStepsTest` shows that within a shard.
- **Frames that the queues between a node's loops drop** are not told to credit.
  - **Not traced,** changed or tested.
- **From reading, and not tested:** a program that lies can send a blank that is already garbage as a message, which would block its channel for good; and a prepare reserves only its net growth, so a decision can take a shard a little past its limit. On a second reading, the net figure is exact for objects that are locked whole, since a decision makes all its changes at once. Only insertions into one table can together need a larger cell than each did alone. Such a table is at most about 32 KiB, and nothing fails at the limit but new work, so this was left.
  - **No bug,** by reading. The client holds a blank as a root until its commit is resolved (T1), so the first case takes forged frames, and programs trust each other.
- **`SweepUnderLocalTraceTest`** no longer reaches the overflow of a local trace's postponed edges.
  - **Not traced.**
- **Seed 6201795, at `e2f034bd`,** runs out of events, in a heap of 12 KiB that is 98% live. Nothing in it spins: calls end throughout, beside 586 complete cycles in 30 s. The simulator counts all of a run's events, and so takes that for a spin. Seed 514 at `e8dca077` was alike, and failed `SimulationTest`. There `StaleAttemptScenario` spent 14 s failing to make its object in such a heap. It now gives up after two rounds with no object. The limit is unchanged, so **any change of schedule can still fail that test.**
  A least rest between cycles for a shard that is full of live data was tried first, and was not enough for that seed. It was not kept, so such a shard still has cycles with no rest.
  - **Fixed.** `SpinCheck` has since replaced the limit, and a full shard now rests (`FullOfLiveDataTest`).
- **Four planted bugs survived 400 seeds** at that commit, and were given no more: `contact-at-acknowledgement`, `lost-edge-keeps-garbage`, `loops-share-numbers` and `pre-outage-not-traced`.
  - **Fixed:** [each has a scripted test](reviewing-the-checks.md#planted-bugs).
- **A coordinator that never lasts 30 s ends no full cycle while programs keep dying:** see [its file](bugs/dead-programs-outlast-restarts.md).
  - **Fixed.**
- **One of three nodes that is away for the grace period is dropped from every group** (R9). If another then never returns, the directory has one member, and it takes a salvage. At `8f28e373`, `recover --gone` would have done.
  - **Open:** [last-of-directory-needs-salvage](bugs/last-of-directory-needs-salvage.md).
- **Seed 37, at `b198d1fd`, is mended.** A power cut left a member with a copy of the founding state and no entry, so its log named no members, and it tried to recover the group alone. An invariant ended the node. It now waits for a log that names them. The first fix counted such a copy as none, and an independent reading found that a salvage would then have thrown it away.
  - **Fixed.**
- **Rival `putAll`s in scopes queue for seconds on a small map with an index,** since they are then transactions. At `fe94e544` five took 2.2 to 2.8 s beside a build and a failed node, and one [ran out of time](../results/outside.md). Only the record was read.
  - **No bug.** Each key is a transaction, and a loser may be refused (guarantee 17). In one run, 50 keys took 51 ms alone and 491 among five. With 500 keys, 5 of 20 calls ran out of time. The index always had as many entries as the map.
- **Calls failed while credentials changed** in seeds 9314, 470205 and 9505, when torture's `new-credentials` still restarted every node after each step.
  - **Not [second-thread-shows-old-credentials](bugs/second-thread-shows-old-credentials.md).** That takes threads which share idle `Options`, and fails a connect. Torture makes new ones for each connect, and these were calls of running programs.
  - **One cause is found and fixed:** [withdrawal-deposes-every-leader](bugs/withdrawal-deposes-every-leader.md). The scenario now restarts nothing, and showed it at once. It may not be those seeds' cause, since their restarts had renewed the connections, and their records are gone. Two of them were on crowded cores, where seed 470205 at its usual load fails thousands of calls before any file has changed.
  - **Not yet run** on quiet cores.

## From the last outside check, and from reading the changed tests

- **A slow network was taken for an overload at `5cf348f0`** ([seed 8101](../results/outside.md#the-last-check)). After the round trip became 100 ms, the median call took 186, 234 and 303 ms in successive seconds, and then 2,093 were refused.
  In each of the next nine seconds 17 to 852 more were, while calls took only 113 to 133 ms. So the credit seems to have stayed just short of the 700 or so calls that had to be in flight. That was right: see [slow-taken-for-overload](bugs/slow-taken-for-overload.md).
  - **Fixed.**
- **A slow disk was not noticed on a crowded machine** (seed 8102). Its peers were slow too, which may be the whole reason.
  - **Not traced,** but probably the rule: a node is slow only at five times the median, so 40 ms more goes unnamed once its peers take over 10.
- **Four rewritten tests had each lost a check,** which they have again, and pass. `CreditTest` made calls 2 to 5 times as costly, where its predecessor made them 20 to 50, and bounded the median in place of the mean.
  `HeapTest` no longer outlived a generation one object at a time. `SweepPaceTest` tied only channels to the pace of allocation. `ShardModel` took from the product which claims clash, and `ClaimedUseTest` now states that.
  - **Fixed.**
- **`SpinCheck` is looser than the limit that it replaced,** but for a loop that never sleeps. It passes any waste of under 250,000 events a second, however long, and any spin that ends a call for each 200 events. Seed 514 broke the old limit.
  - **Partly fixed:** [only a few seeds may now exceed the old limit](reviewing-the-checks.md#earlier-changes).

## Two failures of the suite that never came again

- **At `88129370` the `embedded` part never ended, once.** Its log was not kept, so the test is not known. It did not hang in 33 further runs on crowded cores, nor when the tests that race threads were repeated by themselves:
  a loop that fails (608 times), overtaken writes (666), shared transactions (163) and blocked callbacks (110). It may be a call that never ends, which would be a bug of the client's, or `UnlinkingWhenFullTest`, which
  tried for ever to be told that a shard is full, and now fails after 200 missed deadlines. Those tests' timeouts did nothing, since they interrupt, and a blocking call heeds no interrupt. They now end the test and print every thread's stack.
  - **Not traced.**
- **At `ff8772ee` a paused node of `DurabilityTest` stopped cleanly as it woke,** as it would on a signal, while a second suite on the machine was ending. No code of the test's asks for that, and a local cluster checks a process's
  time of birth before it signals. The sender was not found.
  A second reading found none either. Only the JVM's shutdown hook stops a node cleanly, and the tests send SIGTERM only through Java's handles, which check a process's time of birth.
  A signal from outside would wait until the node woke, as this one did. Linux also sends SIGHUP to a process group that is orphaned while a member is stopped, but that should have ended the other nodes too.
  - **Not traced.**

## The last check's seeds

[Seven of 15,000 new seeds failed](../results/last-seeds.md) at `5cf348f0`, and two more in the next thousand. An independent check traced all nine, and none is a wrong answer.
7013345 and 7015626 were [salvage-drops-third-copy](bugs/salvage-drops-third-copy.md). The other seven were faults of the simulator's own checks.
The search for an order now begins again with other preferences when it is stuck, and says so if it gives up. The collector's due rests are excused outside an outage too. The scrubber is given two passes over its disk, and the last audit 35 s.
With those changes applied to `c0f53b60`, 7013555, 7008622, 7002670 and 7003115 pass. Two still failed. The search gave up on 7013790. To shuffle every call, or only answered ones, failed on 7013555 too.
In 7015456 the damage is mended, but by then the logs are so long that they are still being replayed 40 s after the power cut.

**Of the nine, 7005571 still fails.** [The review](reviewing-the-checks.md) has 7013790, 7005571 and 7015456. The last was not only the check's fault: it also showed [hand-over-waits-for-replay](bugs/hand-over-waits-for-replay.md).

**`RestoreTest.aNodeWhoseDiskHangsEndsWhenItIsToldToAndLeavesNoSeal` failed once, at `0bf8e7ae`,** with "waited in vain for the disk to hang". It had passed on the same code at `5cf348f0`. **Probably no bug:** the test seems to have been at fault, and is mended.
The scrubber opens the test's pipe too. A write that meets it fails, its retry hangs, and the status then names the failure in place of the stall that the test waited for.
An independent check saw both steps on real nodes, though never the failure itself. The test now waits for "can't write", and still needs the node to hang as it stops.

## Seen while the bugs of `c0f53b60` were fixed

- **Seed 285** ("boundaries keep breaking in a clean outage") failed at `10ada2f0`.
  - **Fixed:** [new-shard-ages-garbage](bugs/new-shard-ages-garbage.md).
- **Seed 266** ("the audit makes no progress", after a salvage) failed near `284f0825`.
  - **Not traced.** It passes at that commit and at six around it, so it probably failed on a state that was never committed. None of the new seeds below failed in that way.
- **`LossReportTest` failed once, under a load of five times the cores.** Its six nodes had not settled into two trios, which it assumed. The test was wrong, and is mended. The planner waits only half a second for more nodes, and a plan that is made for four or five never becomes two trios. Run alone, it gave none in six of the eight orders of arrival.
  - **No bug.**
- **Recorded runs on crowded cores broke the bound on waits during planned work,** and a few calls ended after their deadlines. They were not repeated on quiet cores.
  - **Not traced.**
- **A late resend of `unprotect`, `drain` or `maintenance`** could undo a later command. This is from reading. The copy must be held up on its way to a node that leads when it arrives. A fix needs each command to name the state that it was meant for, as `discard` does.
  - **Fixed:** it was reproduced, as [late-command-undoes-a-later-one](bugs/late-command-undoes-a-later-one.md).
- **MicroRaft logs what is thrown while it takes a ballot, and carries on.** From reading, that loses only a message: what our store and transport throw is thrown again by `Consensus.settle`, and a vote is sent only after it is recorded. To call its handlers directly would not reach the start of an election, which has a guard of its own.
  - **No bug,** by reading.
- **600 watches of 1,000 objects each** reran 1,262 queries a second on an idle heap, and saw changes 3 to 5 s late, in one run with no control.
  - **Fixed:** [large-watches-rerun-when-idle](bugs/large-watches-rerun-when-idle.md).
- **Q8 may wait again for a shard that never came back,** if another's return breaks the boundary in the middle of a cycle. Up to two minutes of garbage would then become old.
  - **Not run.** By reading it is so, since `isLeftOut` asks only the present boundary. `ShardPatience` could remember who was left out until that shard returns.
- **The simulator seldom relinks an id** (T7): none of 150 seeds with foundings did. That rule rests on unit tests and on real processes.
  - **Not changed.**
- **`TortureTest` failed once at `a5fb0954`, under a load of six times the cores.** A transaction that only read was refused after 2,594 ms, where the check allows 2,500. Reads took 48 ms at the median in that run. That the load was the cause is likely, but not shown.
  - **Not traced.**
- **`ListAfterSalvageTest` failed twice under a load of six times the cores,** with a `RefusedException` as it filled its list. `TortureTest` had late calls in one of those runs.
  - **The test was wrong.** One transaction makes fifty pages, one after another, and had the default 5 s. On four cores it took 0.95 s when they were idle, 2.6 s beside 8 busy loops and 3.6 s beside 24. Beside 48 it was refused, as having "used up its own deadline".
    The two such transactions now have a minute. The first failures' logs are gone, so only the exception and the place match. `TortureTest`'s calls were not traced.
- **An outside run of `upgrade` had one call miss its deadline,** on four shared cores. It was not repeated.
  - **Not traced.**
- **`ContainerMemoryTest` failed once, beside a second suite on the same disk.** One of some 32 blocking writes of 500 KB was refused as an overload. [slow-taken-for-overload](bugs/slow-taken-for-overload.md) has its likely cause.
  - **Not traced,** though its likely cause is fixed.
- **Eight tests failed at `6e96453e`, in one run under a load of six to seven times the cores.** `TortureTest`, `AvailabilityTest`, `LateOutcomesTest` and `OlderWritersTest` had calls that were late. `CollectionTest` and `ExactlyOnceTest` ran out of time.
  `OverloadTest` and `ContainerMemoryTest` had calls refused as an overload, before [slow-taken-for-overload](bugs/slow-taken-for-overload.md) was fixed. That the load caused the others is likely, but was not shown.
  - **Not traced.**
- **Shards that are added after two restores in a row** skip generations from the same range, so their gap can be far smaller than H9's. No id was seen to repeat.
  - **Not traced.**
- **After a salvage has lost a list's page,** every `add` that reaches it throws `LostException`.
  - **Fixed:** [lost-page-stops-list](bugs/lost-page-stops-list.md).
- **A relay that carries a detour's large answers** was twice named slow, and lost its shard. And on crowded cores a cold start had calls refused as an overload, with no control.
  - **Not traced.** A start from idle refused nothing in virtual time, but a cold JVM was not tried. That comparison found [stall-taken-for-overload](bugs/stall-taken-for-overload.md).
- **`scope.lease` of a message that can't be decoded** was suspected of losing it.
  - **No bug.** A lease decodes nothing. `message()` throws, and the message stays leased (`JobsTest`).
- **A middle version could not open a map** once an entry's keys depended on its mixture of floats.
  - **Fixed:** [rounded-keys-stop-open](bugs/rounded-keys-stop-open.md).

## Four of 13,000 seeds from 9000000

[The review](reviewing-the-checks.md) has 9000425, 9004130 and 9000512, which still fails.

- **Seed 9008074, at `c010c704`:** "a node has no room to checkpoint and trim", which S9 forbids. After a salvage, one node installed 27 copies and recovered 9 groups at once, on a disk of 256 KiB that its logs shared.
  One log had 61,600 bytes of that. It grew from 11 to 35 KB in 40 ms, by 6 KB of it after its room was gone, and a write was then refused. The run ends there, so whether the node would have got going again is not known.
  - **Since traced and fixed:** [log-overruns-its-share](bugs/log-overruns-its-share.md).

## Torture's seed 110001, and the seeds from 11000000

An independent check traced these in a few minutes, and changed no code or check. None reports a loss or a wrong answer, but a seed ends at its first violation, so its later checks did not run.

- **Torture at `e5498573`, with six nodes on six crowded cores, broke promise 7 twice.** With a node paused, a migration waited 2,105 ms, and a transaction was refused after 2,243 ms. No other check failed on its 398,095 operations.
  In the calm before the pause, 47 of 59 migrations took over a second (up to 2,249 ms), and transactions took up to 2,395 ms. The paused node's shard had a new leader after 0.54 s. The check excuses a host's stalls, but not a cluster that is saturated.
  - **Probably the load,** since the waits were as long with no fault. It was not repeated on quiet cores.
  - **It was not the half hour that was asked for.** Without `--keep-going`, torture ends at the first round that fails. That was after 2.7 minutes and two faults: a pause, and `large-writes`, whose writes did not get through, but which kills and restarts a node. The run says nothing of the other faults.
- **Seeds 11002602 and 11003636, at `e5498573`:** "the cluster does not repair itself". One of the directory's three members was dropped after `grace`, for a failing disk or a cut, and a second was then lost for good. The last member waits for it.
  - **Open:** [last-of-directory-needs-salvage](bugs/last-of-directory-needs-salvage.md).
- **Seed 11000836, at `e5498573`:** the same message. Only shard 5 is unrepaired, in the middle of a move. Its learner and one follower are some 470 entries behind a log of 7,072, and its leader has 434 to apply. The disk takes up to 4 ms, with pages of 512 bytes and a cache of 1 KiB.
  - **Probably a [slow replay](reviewing-the-checks.md#slow-replays),** like 9000512, which has those settings. It was not tried with a quicker disk.
- **Seed 11005466, at `e5498573`:** "in a founding, a shard is not settled". After a salvage, shard 8 had a prepared transaction, a delivery or a move left over. Its leader had handed over during `SETTLE`.
  - **The check was wrong, and nothing was lost.** Replayed at `d0293a16`, shard 8 had 13 bytes in its outbox and nothing else: one abort, in answer to the fifth copy of an inquiry from shard 7, logged after `SURVEY`. Shard 7 had long
    applied the first. A late copy can come at any time, so no rule in the founding could keep the outbox empty. The check now lets aborts be, and still demands that no shard has anything prepared, so they can change nothing. With that the seed passes all its later checks.
- **Seed 11008981, at `a1b02f1a` and `e5498573`:** "cycles stop for a program that can't reach a shard". A program could not send to the coordinator's node. Only two full cycles ended in the next 40 s, after 3.5 and 29.8 s, and the program was called silent at least once, though it kept its lease.
  - **Not settled.** It is a relinking seed with a remote queue of 10, like 7005571, whose queue overflows in every cycle. No overflow was shown here, so a new breach of N6 is not ruled out.
- **Seed 11013777, at `d0293a16`:** "a member does not catch up". Two followers stayed some 300 entries behind in applying.
  - **Fixed, and nothing was lost:** [lazy-follower-stays-behind](bugs/lazy-follower-stays-behind.md). With the fix alone the seed passes, and all members' digests agree.
- **Seeds 11013455 and 11014487** are **not traced.** The first resembles tester-core-1.
- **`PoisonedLogTest` failed twice,** when its raw program's write had no answer. In the run whose log was read, the shard changed leaders twice at that time. The raw program never sent a request again, as a client does. It now does.

## Torture's seed 9402, at `e7596f0b`

- With one node of four paused, the other shards' p99 rose from 5.7 to 59 ms, which breaks promise 7. Only writes were slow, in two bursts of a second. **Not traced,** and two more runs did not show it, so it has no test. [The runs](../results/check-of-0.2.md#torture) have the figures.

## Leads of the independent checks from `1c0a2107` to `71219b72`

None has been traced, and none showed a loss or a wrong answer.

- With one node paused, taking a view once took 21 s, where it usually takes one. It took 11 s twice in an embedded cluster.
- `put-back` once swapped a live target for a lost one with no warning. The live one was kept.
- Shards with limits of about 11 MB refused large writes in a cluster that was half empty, and `status` gave no cause.
- By reading, `drain` may give up a third host whose only node is running with a failing disk.
- By reading, lagging followers may block repairs and drains (`canDoWithout`), and `JointReplay` may make small shards wait for a large one's checkpoint.
- By reading, a long pause within both followers' applying may slow their leader for a moment.
- `import --in-place` now reads the lists that a line leaves out, so a lost one may stop it. On busy objects it stored 10 to 13 lines a second.
- A stream whose collection has been deleted ends with a `ClosedException` that blames its scope.
- Watches that did not fit a node's memory saw a change after 5.4 s.
- On three cores, 148 of the outside model's transactions broke G7 or D7. Under a load of four times the cores, `large_objects` broke D7, and torture's `new-credentials` failed one call. None was repeated on quiet cores.
