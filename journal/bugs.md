# Bugs

Each bug that a test, the simulator, torture or a review found: the symptom, how it was found, the cause and the fix.

## Slow disks unseated every leader

With syncs of 700 ms on all members, no write was ever acknowledged. Found by a scripted test
(`ReplicationTest.slowDisksStillElectAndLevelUp`). A leader heard only acknowledgements, which wait for the disk, and
stepped down after 600 ms without a majority. It now probes a silent follower, which answers from memory.

## A level-up waited for ever for a member that did not know it was needed

After a move and a power cut, the group stayed without a leader although every node was up. Found by
`RandomFaultsTest` (seeds 14438 and 19089). The latest roster named a learner whose own log was empty or old, so that it
surveyed only other nodes, never saw why it should retire, and was never frozen. A member now surveys whoever surveys it.

## MicroRaft read an entry that it had dropped

A leader stopped with a `NullPointerException`. Found by `RandomFaultsTest` (seeds 10907 and 14341). After a restart,
MicroRaft's first trim can move the head of its log backwards, over slots that are empty; it then built an append for a
newly added member from one of them. We never send its appends, so it is now kept from building any.

## A cluster that was forming waited for an operator

Two seeds had no log for the directory, so R4 would not go on. Found by `BootstrapTest`, which crashes seeds as they
form. The first map had been committed by two seeds before the third had any log, and then one of the two lost its disk.
The first map now waits until every founder has the log.

## Two leaders of the directory in one term, while forming

A follower stopped on MicroRaft's assertion. Found by `BootstrapTest` with 3,000 seeds. The first seed was elected, lost
its disk while its first entries were in flight, founded the group again and won the same term. Seeds now report their
terms, and the founder stands only in later ones.

## `recover` refused a group whose members had come back empty

It answered that the group was recovering by itself, because all its nodes were up. Found by reading the command against
the rules of a level-up. It now goes by what the surviving members say stands in their way. The same review found that a
shard forced on with two nodes never got a third; the planner now brings every shard back to three.

## A status call hung for good on a malformed answer

Found by `FrameFuzzTest.damagedFramesToAClient`. The client took the question off its list and then decoded the answer.
If decoding threw, nothing knew of the call any more, so not even its deadline ended it. It now fails with the reason.

## Chains of forwarders grew for ever

Torture found 207 forwarders behind 12 objects that migrated often, and calls refused because "the object keeps moving".
The fault was in the design. A copy could move on before its own move had shortened the way from home; the second
move's compare-and-set then came first and failed, and after that every later one did. The model had the same race, but
counted forwarders as reachable and so saw nothing wrong. A copy now cannot move while it is still pinned.

## A level-up went on from an old log after a member had been replaced

Acknowledged writes were lost, with only one bad disk. Found by `RandomFaultsTest` (seed 30530, one of 25,000). Of the
three members in a laggard's roster, one came back with an old disk and one had been replaced and had deleted its copy,
so none knew of the member that had the writes. A member that deletes its copy now keeps a tombstone that says what was
committed and where ([restart-safety.md](restart-safety.md)).

## A group with no majority could fill its nodes' disks

Found by reading. Its last entries can't be committed, so no checkpoint covers them, and they kept the shared log from
being trimmed while other groups wrote on. They are now written again at the head of the log (`GroupLog.repeat`).

## Every receive was rejected

`receive` failed with "null is not an object". Found by the simulator's first run. Inside `ChannelReceiver.Take`, a field inherited
from `Request` hid the inbox's own `channel`, so the take named channel 0.

## A shard that went silent just after answering was never found absent

One cycle waited for it for ever, and no partial cycle began. Found by the simulator's clean outage, in 2% of seeds.
Silence was counted from a round's first question, and any answer ended it, even a late one to an earlier round. Repeats
did not start the count again; now they do.

## A sender's messages were received out of order

Found by the simulator, in 6 of 1,000 seeds. With two takes in flight and the first one's reply lost, the second's
message was handed over first. A program now settles a shard's writes in the order that they ran.

## A good ticket was called a bad argument

Found by the simulator. The program had just confirmed its map with a node that was itself behind, so it took the
ticket's shard for one that does not exist. Tickets and probes now go to the object's home as handles do, and are at
worst refused.

## One failed checkpoint could mark a node's disk as bad for good

Found by reading the status of a node whose tmpfs had been filled. The storage reported trouble until the next
checkpoint succeeded, and the directory takes members away from a node that reports trouble, so there might never be a
next. Only the log and the named records, which retry by themselves, now count as the node's trouble.

## A program that moved garbage could stop every member of a shard

Found by Jazzer in `FrameFuzzTest.plausibleRequestsToANode`, after 218 inputs. A program that asked to migrate an object
that it did not hold, between TRACE and SWEEP, froze an unmarked object. The sweep then broke an invariant, and since it
was in the log, did so on every member. The client library never does this, but a node must not depend on that. A move
that begins after TRACE now spares its object for that cycle, and a local collection skips a moving object.

## A cycle waited in ROOTS for ever

No garbage was collected again, although every node and program was well. Found by the simulator, run with up to twelve
nodes. A shard outgrew `owed` and gave up the cycle (G7) while programs were still reporting, so it acknowledged none of
their marks; and in ROOTS the coordinator looked at the shards' answers only for silence. It now abandons the cycle.

## A forced recovery that was interrupted waited for the nodes that were gone

Found by `RandomFaultsTest` (seed 34), once it forced recoveries. The survivor restarted before its new roster was
committed, and the level-up that followed asked for the old roster's nodes too. Rosters of older epochs no longer count,
and voters that have not yet received anything are not taken for lost disks.

## A node under steady load was never ready

Its readiness said that some member was not up to date. Found by the simulator, run with up to twelve nodes. A lazy
follower is fed a little behind on purpose, but counted as caught up only with the leader's very latest commit. It now
needs what the leader had committed a heartbeat or two ago.

## A dead member was not replaced while the only spare node was drained

Shards stayed at two copies. Found by the simulator (a drain, and then a node gone for good). The planner now uses a
drained node when fewer than three others are left, and `status` says when no node has room for a member.

## A fenced member replayed the log of an epoch that had been forced past

Found by `RandomFaultsTest` (seed 111301). It answered nobody from that state and would have discarded it on joining, but
it spent memory and time on it, and applied entries that the group had gone on without. A frozen member whose term is of
a later epoch than its log now loads nothing.

## A new member caught up ever more slowly

A learner was still hundreds of entries behind after 40 s, so a dead member was not replaced. Found by the simulator, in
about one seed in 10,000. Its disk was slow, so it dropped an append now and then and the leader stepped back. Each step
asked for 256 entries from the leader's disk again, behind all the reads of the earlier steps, in a queue that grew
without bound. Reads that are no longer wanted are now skipped.

## A node back from an old disk never found the cluster

It stayed out although the other members called it all the time. Found by the simulator, in 2 of 40,000 seeds. Every node
on its old map, seeds included, had since been replaced, and it had no address at which to answer the callers. A node that
is out of touch now greets whoever calls it, and is sent the map.

## Tracing by slot broke G8

Found by review, minutes after it went in. To save a cache miss the marker stopped checking the generation of local
edges, but the barrier still ignored stale ones. An object marked only through a stale edge would have had a real mark
for it left out of the log, and a new leader could then have missed it. The barrier now seeds by slot too (`RacesTest`).

## A deposed leader went on alone after both other disks were lost

Acknowledged writes were undone with no operator and no new epoch, so references could be given out twice. Found in
review: a test had been changed to restart the survivor, since "a leader that stayed up has every write". One that was
paused has not. On waking it made one of the two empty members a learner and sent it its log, and the level-up then saw
only one empty voter. A learner is now fed only once its roster is committed, and empty voters are counted in the
committed roster too.

## Kept replies could run every member of a shard out of memory

Found in review; `LimitsTest` has this and the next five. A write of 50 bytes can read a 2 MB object, and its reply is
kept on every member's Java heap. The bound was checked only as a frame entered the log, so a burst passed it, and would
have again at each restart. Nor was there a bound over all programs, and an idle one's last reply stayed for good. Both
bounds are now applied with the log (a request gets BUSY), and a notice releases large replies.

## A frame of failing requests could hold a shard's nodes for minutes

A request that failed left nothing in the reply, so it cost nothing of the frame's budget, though it might have made and
unmade 65,000 objects or copied 4 MB. Undone work and growth are now counted, and a program has at most 64 reads and 64
writes waiting at a leader.

## A sweep during a checkpoint could run a node out of memory

Whatever was freed ahead of the checkpoint's cursor was copied to the Java heap, which is far smaller than a shard may
be. Those copies now wait off it.

## A move to a shard that did not exist never ended

The object stayed frozen, and took one of the shard's places for moves; a forged home did the same. The client library
sends neither. Members' maps differ, so the leader now logs which shards are open, and a move must name only those.

## A loan's frame number overflowed

Only 38 bits of it were kept. After 2^38 frames to one shard, about a year at 9,000 a second, any notice would have ended
a loan whose reply was still on its way, and a live object could have been freed. It is now compared by difference.

## Closing a member raced with its errand

Found by reading. Abandoning a checkpoint touched the heap's snapshot while the second thread could be applying entries
to it. The snapshot now ends when the machine is closed, which waits for the errand.

## A receive outlasted its deadline

Torture (`--only shard-outage`) saw a receive with a deadline of 2 s refused after 3.8 s. Takes serve the oldest receive
first, but each had a fresh deadline. When the oldest one's take was refused, it counted as served by a younger one's, and
waited that out too. No take now outlasts the oldest receive's deadline, and each receive also keeps its own.

## A program that exited without closing held up full cycles for ten minutes

Nothing told the directory, so it was only silent until its lease ended. The client now leaves from a shutdown hook.

## A learner never caught up with a leader whose disk was slow to read

After a restart it stayed up to 1,700 entries behind for 40 s, so its shards had two voters. Found by the simulator (seed
29331 at 156c56c). We suspected appends dropped by the learner, but there were only seven. The leader read its log one page
at a time with one read in flight: in that seed under two entries for each read of about 2.5 ms, which was about the rate at
which the log grew. A read now covers the requests that wait behind it, up to eight pages. Switched on in the middle of that
same run, it ended the stall.

## Steady writes could make every cycle give up

No cycle completed while the load lasted. Found by the simulator, in one seed of 60,000, with a tiny bound on `owed`.
Nothing left `owed` before the cycle's end, so the bound was a limit on the remote references that one shard could cut in a
whole cycle. For a while the simulator's check was relaxed to allow that. Now a leader sends `owed` early and has the log
drop what is acknowledged (G9, `RemoteSatbQueueTest`), and the check is strict again.

## A segment's opening summaries could fill it

After a forced recovery a follower never caught up. Found by the simulator's `lost-majority`, in 2 of 16,000 seeds, both
with 4 KB segments. Rosters then carry an account of the loss, and the summaries of a node's groups came to a whole
segment, so every record began another and the disk fell behind for good. A segment now holds at least as much again as
its summaries. Switched on in the middle of those runs, that ended the stall. Real segments are far too large for it.

## Five of 100,000 seeds did not repair themselves

At 983c063. Seeds 12865 and 63818 were the log read a page at a time, and 27775 and 28874 were summaries that filled a
segment: each passes at that commit with the fixes above switched on in mid-run. Seed 14858 was the simulator's own mistake
(see `simulator.md`). With the slowest disks and the smallest heaps, pages and segments forced on, 800 seeds now pass.

## Resends kept 1,000 nodes overloaded with no load

Found on 100 virtual machines. Marks, the coordinator's questions and programs' searches were each repeated on a fixed timer
for every silent shard, which kept the network slow enough to keep them silent. All three are bounded now: see `scale.md`.

## A replacement was taken for growth, and then nothing fitted

Three shards stayed at two copies although a new node had joined for the one that died. Found by the simulator (seed 16910
at 3a15ab1, and 29322 likewise). Newcomers were placed after two heartbeats, but a node counts as up for four, so the
coordinator saw four nodes: it made a fourth shard and moved members off two healthy nodes. Programs then filled more than
three nodes could hold. Placing now waits until every node that counts as up has reported the map that lists the newcomer,
and one empty node is kept aside for each that is doubtful. With that, the seed runs exactly as before up to the wrong plan,
which is not made. `OperationsTest` and `PlacementPlannerTest` each fail without their half of the fix.

## A program that could not reach one shard stopped all collection

It held a cycle in ROOTS for as long as the cut lasted. Found by torture on separate machines. Its report now takes a
detour through the coordinator (G10, [outages.md](outages.md)).

## After "unknown", typed calls and collections gave the wrong outcome

Found by reading the documents against the code. They let the inner batch's exception through, so `outcome()` was that
batch's: `put` said that it had replaced nothing, `add` gave no index, and a lost race came as a conflict. Worse, a graph
was "done" with its links unmade, and `commitAll` and `setAll` with only one batch known. Each now gives its own result or
a refusal (`LateOutcomesTest`).

## A paused node held up a migration for 1.7 s

Found by torture on overloaded cores. Moves were repeated on a slow timer, callers backed off for 64 ms from a frozen
object, and an election took two terms. See [failover.md](failover.md).

## A slow report put the next cycle off for a minute

Found by the simulator's `program-half-cut` (seed 23303 at 93baec8). The coordinator sent detours to a former leader until
its next poll, so one cycle took 2.8 s; and the rest after a cycle was five to twenty times its length, waiting included.
The coordinator now learns from redirects, and a wait for reports earns little rest (`CyclePacerTest`).

## Old garbage kept new garbage for the whole of an outage

Found by the simulator (seed 39722 at 93baec8). The marker follows local edges by slot, to save a cache miss, since only
garbage has stale ones. But a partial cycle scans all old objects, garbage included, so whatever was born in such a slot
stayed, with all that it led to. Partial cycles now check the generation (`RacesTest`).

## The simulator took an object in a reply for garbage

Seed 44633 at 93baec8 said that garbage had outlived three cycles. The object was in a program's hand between them: at the
end of the first two it happened to be in a reply on its way, which the oracle can't see. The count for an object now
starts again when a live program receives a reference that leads to it. That can't happen to real garbage.

## Several groups that were behind kept each other behind

A learner never caught up. Found by the simulator (seed 47338 at d9f066a). Seven readers on its leader's node had fallen
out of the log's tail in memory. Each read the whole shared log for its own entries, they took turns, and each went slower
than the log grew. The group nearest the end now goes first, until it needs no disk. Switched on 20 s into that run, this
ended the stall. The same run showed sends to a full channel being retried every 12 ms, which was meant only for moves.

## The simulator took an old object for a new one

Seed 240 at 1a59fa2 said that garbage had outlived three partial cycles. A cycle under one horizon was counted just as the
next horizon's opening cycle began, and the check noted the old objects then, too early. It now waits for the first cycle
that completes under the new horizon, as it always meant to.

## What a new user met

Found by following the README and the guides from a clean clone. None lost data.

- `why` called an object garbage when it had been freed, and when its shard did not exist. It now looks first.
- A program that found the list of programs full was told that the directory was out of reach, and one token's programs
  could fill it. There is now a bound for each token, and `JOIN_REFUSED` says why.
- `cluster up` failed after `cluster up --nodes 4` and `down`, as the guide had it. It now starts what was there.
- `recover` of a shard timed out while the directory was down too. It now says that the directory goes first.

## Followers stayed one entry behind for ever

Found by the simulator (seed 71673 at 391aa7b), with a full heap and so a cycle every 50 ms. A commit is announced with the
next append, or by a heartbeat after 40 ms of quiet, and the gaps were shorter than that. So no follower ever had the
leader's state. A tick now announces a commit whenever nothing else is on its way. Switched on in mid-run, that ended it.

## A receive said "nothing" of a channel that had messages

Found by the hour of torture (at 6992519, twice in 19.8 million calls), after a power cut and a program's pause. Once a
receive had been reported unknown, it ended as empty whenever no take was left for it, even if its take had been refused.
It is now empty only on the word of a take that began after it did, and is otherwise refused (`ChannelsTest`). The
simulator had no check of empty receives. It now has one, though 4,000 seeds did not meet this case.

## A shard on a slow network could write only 64 KB in a round trip

Found by the bench at 400 nodes, where marks took up to 114 s and 3% of replans were missed. A leader spaced out its entries to
save packets, even full ones. Those now go at once ([scale.md](scale.md)).

## A refusal came 636 ms after its deadline

Found by torture at 1,000 nodes, once in 219,583 calls. The program was four seconds old, on a saturated machine, and its record
shows gaps of up to 236 ms between answers, which I take for turns of its loop. A deadline began when the loop took the call, and is
noticed only in a later turn. It now begins when the call is made (`RequestsTest`), which by my estimate saves a third of that delay.
The rest was long turns: one could dial a thousand nodes, and read from as many, before it looked at a deadline. Sockets are now opened a few at a
time, and deadlines looked at within a turn ([scale.md](scale.md#the-late-refusal-on-one-machine)). At 1,000 nodes the longest call then took 2.21 s.

## Cycles spin while a program reaches shards but not the coordinator

Found in an overloaded job at 1,000 nodes: 180 cycles were begun and abandoned in about 35 s. It costs work, and no safety
([scale.md](scale.md#1000-nodes-again-torture-passes-and-the-job-fails)). The pause after an abandoned cycle was always 50 ms. It is now 2 ms for each
shard, if that is more. That has run only in the simulator, and such a program still kept any cycle from ending.
It now speaks to the coordinator through another node (G11, [outages.md](outages.md#a-program-that-reaches-shards-but-not-the-coordinator)).

## Slices of collection grew with the shard

Found by the benchmark at 5 million objects a node: 7.7 ms. Several steps passed over whole bitmaps, or all the pins, and frees were
cut only by number ([slices.md](slices.md), `SlicesTest`).

## A receive was refused later than other calls

Found by reading, while looking for the late refusal on one core. Its wait for the loop did not count, and its deadline was looked at
only four times a second: 2.49 s against 2.30 for other calls on a starved core. Both are fixed (`ChannelsTest`).

## A test's attacks never got past the greeting

Found on raising the wire's version. `BadInputTest` still greeted nodes with version 1, so since version 2 they had hung up before reading its
malformed frames. It now greets them rightly and checks that it is welcomed. The attacks are as they were, and harm nothing.

## Closing a client could log a warning

Found in torture's log. A TLS connection goes on reading for a while after it is closed. If it was in its handshake, it handed work to threads that the
ending loop had stopped, and the refusal was logged: in 73 of 1,000 such closes. A closed connection now complains of nothing (`QuietCloseTest`).

## Local collection rested longer while cycles were being given up

Found by reading. It rested four times as long once two cycles had *begun*, so also when none ended and it was the only collector at work.
Now each finished sweep begins the rest anew, up to the same limit (`LocalRestTest`). It delayed garbage, and cost no safety.

## Different keys shared an entry

`get` on a map returned another key's value, and a root could be found under a name that was never set. Found by a review, with
`"LF-🚢".substring(0, 4)`. `String.getBytes` writes `?` for half of a surrogate pair, and `new String` does the like in the other direction, so
a shard also took different bytes for one root's name. Both directions now refuse what they cannot convert (`Utf8`, `MisuseTest`). Encoding
the halves, as WTF-8 does, would have kept such keys working, but a client in another language could not have read them as strings.
The simulator and torture missed it because every name that they use is ASCII.

## A typed write changed an object of another type

`set(Other.x)` through a mistyped handle overwrote a `Box`'s field. Found by a review. Only a read saw the object's type, and a write sent just a
field's number. Reading first would have doubled the round trips, so the write now carries the type, and the shard checks it in the same request
(`EXPECT_TYPE`, 11 bytes for each object of a batch; `MisuseTest`). The simulator and torture missed it because their programs are correct:
they test what the cluster does to a program, and never what a mistaken program does to itself.

## Removing from a map needed room

`HeapMap.remove` threw `HeapFullException` although its own shard had room. Found by a review. A split that met a full shard left its bucket frozen, and
every writer had to finish the split first, so the one call that could free memory was refused for want of it. A removal now thaws the bucket, and the
split's last batch expects the version that it copied. Looking for more of the kind found two: setting a list's element to null made its page, and
clearing a field of an older object grew it to the newest layout (`FullHeapTest`). The simulator cannot run the collections, whose calls block,
and no test had used one on a full shard.

## Every user could read the data directory

The log, the checkpoints and the cluster's secret were made with the process's umask, and `certs` protected only its keys and tokens. Found by a
review. All are now private from the moment they are made, and a node closes a directory that it finds open (`FileDiskTest`, `CertificatesTest`). The simulated disk has no
permissions, and torture runs everything as one user.

## Errors did not say which limit had been met

A program with too many tickets was told only that its shard was busy, and `listRoots` silently gave fewer names than were asked for. Found by listing every bound in the code.
One enum now has each limit and words its error, and a test holds `docs/limits.md` to it.

## One dead program filled the heap

With the default lease of ten minutes, killing a program that held nothing had every allocation refused after 145 s. Found by a review,
with real processes. Garbage from before a silence waits for its end. The default is now a range ([leases.md](leases.md), `DeadPlannerTest`).

## Status called a serving shard leaderless, and `recover` would have forced it

Found by a review, with one link cut. A node that the coordinator did not hear was taken to be down ([status.md](status.md), `StatusUnderCutsTest`).

## A read that failed deleted the copy

Two seconds without a spare file descriptor, as a cluster started, deleted every copy of every shard. Found by an independent review, with
`prlimit`. Any failed read counted as corruption, and a corrupt member wiped itself. Reads are now retried, and no copy is deleted before
it is replaced (R8, [read-errors.md](read-errors.md), `ReadErrorsTest`, `KeepingCopiesTest`).

## Five more ways to lose a copy too early

Found by reading every place that deletes, for the bug above. Recovery wrote over a damaged group's files at once. A listing left out any
file that it could not examine, which then counted as lost. A read that stopped short was filled with zeros. A fenced member wiped itself when
first called on. A member that restarted while it was being moved deleted its copy with only two others in existence ([read-errors.md](read-errors.md)).

## A leader that could not read its disk would never have made way

Found by reasoning, once reads were retried for ever. A hand-over waited until the leader had applied its whole log, which takes reading it.
It no longer waits for that while a read is failing (`KeepingCopiesTest.aLeaderThatCanNeverReadItsDiskMakesWay`).

## Reordering an enum would have changed what old logs mean

Found by swapping `SET_LONG` and `ADD`, which every test passed. Codes were positions, and no test read bytes that another build had written.
Codes are now explicit, and formats are [pinned](golden-bytes.md) (`GoldenBytesTest`, `GoldenFramesTest`, `GoldenDiskTest`).

## Torture passed a pause of 95 ms every second

Found by a review, with made-up records. On a crowded machine such a spell was inconclusive, and that exited with 0. So did a record with no
probes. Inconclusive now has its own exit status ([torture-blind-spots.md](torture-blind-spots.md), `PauseCheckTest`).

## A JVM that hid its counters was reported as never pausing

Found by reading. `Safepoints` fell back on 0 if it could not reach them. The status now says "unknown", the metric is left out, and the
benchmark's figure is null (`SafepointsTest`).

## One request ended every node, and again at each restart

Found by a review. A request filled an object twice, once by its guessed reference, and its rollback wrote the sender's bytes outside a native
block. A fill now needs a blank, the undo log records what it finds, and the heap checks every access
([heap-boundary.md](heap-boundary.md); `RequestsTest`, `HeapTest`, `PoisonedLogTest`, `ShardFuzzTest`).

## A queued message could be migrated, and was then lost

Found by a review. A channel's references could be read like any object's, and the take that met a forwarder had no body to hand over. No
operation but a take can now reach a queued message, or the cell that holds it ([heap-boundary.md](heap-boundary.md#channels), `RequestsTest`).

## One client could run a node out of memory, and again at each restart

Found by a review, with real processes: five ways, one of which needed no credentials. Every queue had a bound, but their sum had none, and refused
replies kept their arrays. There is now [one budget](memory-budget.md) for a node, and replies count against their shard (`MemoryBudgetTest`, `BudgetTest`, `SocketBudgetTest`).

## Programs that died together filled a shard with their replies

Found by torture (`large-reads`), in the first fix for the above. Honest programs got `HeapFullException` for large results until the dead ones' leases ended.
Replies now grow by only a quarter of the free room in two seconds (`BudgetTest.aCrowdThatDiesAtOnceRefusesOthersOnlyForAMoment`).

## Programs that came and went filled the Java heap

Found by [a review](review-of-the-bounds.md). A shard forgot a program only at a cycle's TRACE, which one program that renews its lease and never
reports can put off for ever. Millions of programs then joined, wrote once and left, and a node died of `OutOfMemoryError`. The limit of 10,000 had
counted only the live ones. The coordinator now sends the fence whenever 1,024 more have expired, and a leader admits no more than 20,000
(`ProgramsTest`, `BudgetTest`).

## A burst of small frames froze every node

Found by the same review. A turn was bounded in bytes, and a frame of 100 bytes can rewrite an object of 2 MB. 6,400 of them stopped the leader for
10 s or more, and then each successor in turn, with the directory and every other shard. As many reads took 2.9 s, and 8,000 requests for the list
of programs left the coordinator silent for the rest of the run. Each stage now stops after a share of the turn (M4), and an entry may be applied over
several (`ShortTurnsTest`, `ReplicationTest`, `StatusServiceTest`, `SocketBudgetTest`). The first fix left out the thread that followers share, on which the same
burst kept `status` waiting for over 8 s. That works in slices too now, and the slowest status took 78 ms (`AsyncApplierTest`).

## Migrating large objects caused elections

Found by the same review. All the images were sent at once, and again every 200 ms, on the links that Raft uses. 128 objects of 2 MB took 12.8 s, every
call missed its deadline, and every group changed its leader. A leader now has 1 MiB and one image on their way to each shard, and the same run takes
2.1 s with no election (`ShortTurnsTest`).

## Early expiry went by a shard's size alone

Found by the same review. A shard that was 96% full of live data, and to which nobody added, expired a silent program at 30 s. One that was 80% full and
refused a large object never did, since it could not grow. The forecast now needs some growth, and a refused allocation counts by itself
(`DeadPlannerSceneTest`). The first version of that counted only objects, so a shard that dead programs' replies had filled went on refusing (`BudgetTest`).

## A plain call stored null in place of an uncommitted object

Found by a review. `scope.setRoot(name, made)`, in the body that had made the object, removed the root and reported success: only a batch filled in
the names that a request mentions. No request is now sent with one unfilled (`TransactionFailuresTest`, as for the next three).

## A doomed attempt could fail with a shard's error, and not be retried

Found by a review. A participant could refuse a write, for a field that the object lacks or a wrong type, before the home had found the stale reading that
led to it. The caller got an error that no serial order gives. Such an error now counts only if the reads validate, like an exception from the body (X8).

## A place near a new object threw on the client's loop

Found by a review. `Place.near` kept the object's name in its transaction. Used in a later one, that meant another object, or none, and an index
out of bounds on the loop. A place now asks its handle when it is used.

## Four ways for a body to end badly

Found by a review. One that threw a checked exception, as Kotlin may, kept all that it had read alive for as long as the program ran. One that threw a
`CompletionException` with no cause was committed. One that outlasted the deadline was still sent, and so was "unknown" when it could have been refused. And
one that was far too large took blanks, and was copied on the loop, before it was refused.

## A program chose how long its locks lasted, and how long a turn took

Found by a review. The 8 s bound on patience was kept only by our own client, and another could ask for 65. Before-images were bounded only by the shard's
size, and one frame of aborts restores them all in one turn. The shard now bounds both (`TransactionRacesTest`).

## Failed requests left the outbox with a large buffer for every shard

Found by a review. The outbox's bounds counted what it held, and a buffer shrank only at an acknowledgement. One failed request for each of 400 shards left
108 MB on every member, outside any budget, and could be repeated at each shard of a node. Buffers are now counted, and trimmed whenever they empty (`LimitsTest`).

## One client could use up the programs' ids

Found by the same review. One client joined and left 5,009,000 times in 40 s, so the 2,147,483,647 ids would have lasted five hours, and nobody could
ever have joined again. A token may now bring 100 programs a second, after a burst of 10,000, which makes that eight months of doing nothing else
(`ClusterLimitsTest`). It bounds the log's lines about expired programs too.

## A migration that was stuck made its destination remember every later one

Found by the same review, by reading. A destination forgets only the moves before its source's oldest, and a move is not over while the object's first shard is
down. The table is on the Java heap of every member. A source now begins no more than 4,096 after its oldest to that shard (`BudgetTest`).

## Some errors at start-up were not tried again

Found by the same review, with errors injected into the C library's calls. A failure to open the data directory for its sync, or to remove the file that
tests for direct I/O, ended the node at once, where any other waits 20 s. Nothing was lost. Both now wait too (`FileDiskTest`).

## A forced recovery did not say that it deletes the copies that were set aside

Found by the same review, by reading. With every copy set aside, `recover` said that no node had any of the shard's data. The empty shard then counts as
their replacement. It now says so before it is forced (`OperationsTest`).

## A full outbox at TRACE stopped every member

Found by the simulator, in 6 of the first 1,000 seeds that had transactions. TRACE queues the outbox's remote references as marks. When they overflowed
the remote SATB queue the shard gave up the cycle (G7), and then broke an invariant by beginning to trace it, on every member alike. It now stops there
(`TransactionRacesTest`). With production's bounds the queue must be nearly full already.

## A refused transaction went on holding garbage

Found by the simulator, as garbage that outlived three cycles while a program could not reach one shard. One participant had turned a commit down, and
the request for the silent one stayed in the program's queue until its deadline, holding all that it named. Had the shard come back, it would also have
taken locks for nothing. An abandoned commit now withdraws the requests that have not left, and tries none again (`CommitSceneTest`).

## An outbox that outweighed the remote SATB queue had every cycle given up

Found by the simulator (seeds 119 and 400 of 500), once programs published plans of many objects and the queue's bound was 10. The outbox's references join that queue
all at once, at TRACE or when a delivery is acknowledged, so G9 has no time to drain them. Under steady load no cycle ended. The real bound is 16 times what an outbox can
hold, but nothing said that it had to be. Those references now bring their own room, up to a full outbox's worth in each cycle (`TransactionRacesTest`).

## Two opposed transactions aborted each other for as long as they kept in step

Found by torture, on a crowded machine, as refusals during a rolling restart (promise 13) and a wait of 2 s beside a paused node (promise 7). Each of two
transactions prepares at the other's home, so both lose. The backoff was counted in attempts, but its unit was capped at 16 ms, so attempts of 100 ms and more stayed in step
for ten rounds. From the second conflict on, the window is now at least two attempts. With 40 ms each way, such pairs took 13.3 attempts each, and now take 3.6 (`DelayTest`).
Both sides still lose, so this makes starvation rarer and does not end it: the next rolling restart had one such refusal, where the last had ten.

## On a slow network, new shards never opened

Found while writing the test above: with 20 ms each way, a new cluster never settled. The coordinator gave shards half of its resend time to answer `Open`, and then
began afresh, so an answer that needed longer was never counted. The wait now doubles while a shard is silent, up to 16 times (`DelayTest`).

## One cut link stopped all collection

With only the link between the coordinator and a node cut, or that between two leaders, no call failed and no cycle ended: 405 were begun
in 50 s. The node was absent to the coordinator and present to everybody else, so each outage boundary broke at once. Only programs had a
way around a link. Now every frame but replication's has one ([routing](routing.md)), and the simulator and torture demand full cycles across such a cut.

## A relay could have starved replication

Found by reading. A relay let a link hold 4 MiB of programs' frames, and replication holds back while its link holds one. A program that
sent faster than that link drained could have kept a follower from its entries. The relay now stops at 512 KiB (`RelayTest`).

## A program that filled a relay's link shut out all who shared it

Found by an independent reading. A destination dropped any answer while its link to the relay held 512 KiB, and told nobody. One reply can be 3 MB, so a program
that kept reading a large object could hold the link there. The relay still heard both ends, so other programs kept to it and got no answers, though their direct links were idle.
Frames between nodes, such as marks and their acknowledgements, had the same limit. In `CrowdedRelayTest`, 0 of 100 of a node's requests were answered. Now the destination
says `UNREACHABLE` through the relay, at most once for each frame that it takes, and the limit is only for programs' frames.
Likewise, sixteen programs that claimed detours filled a node's list of them, and `status` then named no cut between nodes. Programs now give way.

## Full disks stayed full

Nothing tied the log to the disk's size, and the checkpoint that would have let it be trimmed needed room too. Every fault that filled a disk
also emptied it again, so no test asked the node to get out by itself ([the disk's limit](disk-limit.md)).

## A disk that was filled too soon refused every allocation

The log's slack was sized by the file system, not by what the node had left of it. `DiskLimitTest` found it on a machine whose load outran the reserve;
`FullDisksTest` now does so on any. See [the disk's limit](disk-limit.md#a-disk-that-was-filled-too-soon).

## Room was given to one shard that another had used

Nodes held more than their memory, and a test's bound had been raised to hide it. See [handing memory over](elasticity.md#handing-memory-over).

## Two costs of wait-die

Both were found by an independent reading, before the rule had been released.

- To name the highest rank, each refusal went through all of an object's readers. With 4,096 of them, one frame of 16,384 writes took every member 200 ms in
  one record (M4). The ranks are now kept in order, and that frame takes about 10 ms.
- Patience followed the last two first rounds, so that one election would not count. But two commits in flight meet the same election. After one stall of 2 s, a
  program that stopped between its rounds held its locks past the promised second (`CommitSceneTest`). Time spent waiting for locks counted too, and that wait is itself a share
  of the patience. A round is now timed only if it met no lock, and its commit began after the last was timed.

## A shard that was given up still counted against its nodes

Found by `BootstrapTest` and by seed 479, before the change was merged. Limits count the members that have yet to leave a node. A shard that was dropped before it had opened stayed
in that list, though it was no longer in the map, and the planner threw. Only open shards are now counted as leaving.

## A scene left a program only a node that it had never heard of

Seed 603829 found no cycles while a program could hear only node 4. That node had joined 0.3 s before the cut, and was not yet in the program's map, so no system could have found the way round.
The scene now waits for the program to know every node. What it showed remains a limit: a program that the coordinator hears, and that hears nobody, keeps its lease and holds up every cycle until it is evicted.

## A map refused an entry while other shards had room

Found by `ElasticityTest`, at 78% of the capacity. A put decided between growing its bucket and splitting it early by the cluster's map. If the shard filled up before the
next map came, the put waited there for room, and was refused. It now looks again, and splits. It still waits for half of its deadline first. The cause was found by
reading the code, and from the figure: the old shards can hold 75%.

## A slow disk made a replan wait for six syncs

With syncs of 100 ms, a replan of two rounds took 635 ms. The simulator's `OverloadTest` had failed on that, and its limit had been raised instead. Two windows were used
up in the first moments of a sync: a session's frames, after which even reads waited, and a leader's eight entries. Both are now spread over the round trip
([overload.md](overload.md#a-slow-disk)), and it takes 440 ms.

## An overload outlasted its cause

In the simulator with costs, nodes that were offered 2.7 times their rate got nothing done, and still got nothing done for five seconds after the load had fallen.
Frames that had only queued were taken for lost and sent again, and requests that reached their deadlines had already been paid for. Now only a frame that has been overtaken,
or whose shard has stopped answering, is sent again, and new work is [held back or refused](overload.md).

## A delivery or a move came too early for a new leader, and waited for its timer

`PauseTest.votesAreSeldomSplitWhenAnswersAreSlow` began to fail at 59183b8, with 585 ms against its limit of 580. Routing was suspected, wrongly. That commit changed
only the simulator: two runs in five now also publish, read and migrate plans, whatever their mix. So for the first time this test timed deliveries and moves.

Followers name a new leader as soon as it is elected, but it refuses frames until its first entry is committed. A DELIVER or MOVE that followed it at once was
refused, and the sender ignored a refusal that named nobody. It waited for its timer: 200 ms for a move, and by then 400 ms for a delivery. In seed 533 a read of the
undelivered object took 806 ms. Now such a refusal has the frame sent again at the next check, up to six times (`Recipient`).

| the test's scene, seeds 0 to 999 | runs with a call over 580 ms | the longest call, ms |
|---|---|---|
| ba9ba45, before plans | 7 | |
| 59183b8 | 20 | |
| 73b86bc, before the fix | 17 | 806 |
| after it | 14 | 702 |

The test has its registers alone again, and the mix with plans is a test of its own, with the same limit.

**Still open.** Each allows 3 runs in 200, so they have almost no slack, and any change that shifts the simulator's random numbers may fail them: the mix failed at 269b0db
and passed at 73b86bc. In the slow runs that were traced after the fix, the longest call was nearly always a migration, a transaction or a read of a plan. Those take several round
trips of their own on top of the election.

## A mark that only waited earned a long rest

Seed 704546 at 466d7f9, "cycles stop in a clean outage". Its nodes had a budget of 28 KB, which is room for four unacknowledged batches of marks. The rest were dropped, and sent again after 200, 400 and 800 ms,
so a mark of 400 objects took up to 1.5 s. The pacer took all of that for work, and rested for five times as long. A mark that waits for an election does the same with any budget.

The time between two waves of polls in which no shard has marked anything now counts as waiting, like the wait for reports. In that seed the cycles then came 4.3 to 5.1 s apart, not 7 to 10 (`StalledMarkTest`).
Marks are as slow as before with such a budget.

## One dropped write slowed all those behind it, and a late abort kept garbage

Seed 722828 at 466d7f9, "garbage outlived three complete cycles". The leader had room for 1.5 KB of proposals, so it took the first of each run of WRITE frames and dropped the rest. Each frame doubled its own wait at
every sending, though it had been dropped only for being behind another. So the session came down to one frame in 800 ms, and stayed there.

The object's last call was a transaction, refused at 13.52 s with its prepare unanswered. The guess had been that the prepare held the object (T1), and that was two thirds of it:

| cycle ended | why the object stayed |
|---|---|
| 13.58 s, 15.21 s | the prepare held it until its answer at 14.37 s, which was after the second cycle had asked for roots |
| 16.82 s | the prepare had made it point to itself. The abort was sent only after that answer, and ran at 16.80 s, when the barrier caught the edge that it undid |

- An answer now ends the backing off of the frames behind it, as in TCP (`RequestsTest`). Switched on at 11 s, that alone passed the seed.
- An abort now follows an unanswered prepare at once, so a report that waits for the one usually waits for the other (`TransactionFailuresTest`). That alone did not pass the seed: the session's window was full, and the abort left after the report had begun.
- The barrier can't skip what an abort undoes. A leader may have marked through that edge and logged nothing, and the next would then miss the mark (G8).

The oracle is unchanged. It counts the cycle in which an object dies, and so is stricter by one than promise 4. An abort that is held up for a whole cycle could still fail it.

## Torture waited for an attack that waited for an operator

An attack on a shard begins with an honest program's allocation. If earlier faults had left the directory or that shard needing a forced recovery, it waited, and torture forces one only after the last fault has ended.
It now does so too when only attacks have been left for 30 s, and fails the round if a fault outlasts five minutes.

## Contended transactions can use up their deadline

In torture, with cold JVMs or too few cores, transactions on the same few objects conflicted until their 2 s are over, with no fault at all. Each is refused and has no effect. One that happens to end during a pause then breaks
the limit of promise 7 or 19. Wait-die lets one of those in a conflict win, but a rank is drawn afresh for each attempt, and a read that has gone stale fails whatever its rank. So an old transaction has no advantage over a new one. Now one that keeps losing queues for its objects ([contention.md](contention.md), `ContentionTest`).
That did not end it: at e98137f, on 8 cores, [three runs](../results/torture-notes.md#with-queues-for-contended-objects) still broke promises 7, 13 or 19 so. **Open.**

## Faults in maps and records, found by an independent review

Each was found by reading, and shown by a test before it was mended (`MapsTest`, `KeyCodecTest`, `OrdinaryTypesTest`).

- **A transaction's stream met entries twice.** It took the transaction's own changes afresh at each leaf. So a body that went through an index, and moved each entry further along it, changed some of them again:
  the Halloween problem. A stream now copies the changes that are in its range when it is made.
- **A load was refused with "the map keeps changing shape".** It had looked up one key while the root was a leaf, and the rest after another program had split that. It wrote the root as a leaf, and then searched its own
  version for a branch's key, a hundred times. Such an attempt is doomed, and is now a conflict at once.
- **A program that only read never found an index that had been dropped and built again.** Only writes read the header again on meeting a dropped leaf. Now the search after one that has met such a leaf does too.
- **Renaming an enum's constant with `@HeapName` hid its entries.** Values went by that name, and the keys of maps and indexes by the constant's own. So `get` and `find` found nothing, and `put` made a second entry.
- **`compareAndSet` of a list never matched an object that was older than the field.** That reads as empty but has no bytes, and an empty list had two. A loop around it would never end. Empty collections now take no bytes.
- **A listener that threw after a rejoin** silenced those behind it, and nothing was logged. This one was mended before its test (`ClientTest`) was run.

The same review found that packing had blunted a test: `ReplicationTest` wrote 2 MB of zeros to see the log trimmed to 300 KB, and those pack to 250 KB. It now writes ones, and the storage tests' entries are packed half of the time.

## A mark lost its pace in bursts

At the highest rates stored objects came within 2% of their bound. Marking that was due but did not fit in a turn's slice was forgotten, and a few long turns hold much of the allocation. It is now owed
([shard-cost.md](shard-cost.md#the-marks-pace), `MarkPaceTest`).

## An embedded cluster counted blanks as objects

The example's test booked a shipment, cancelled it, and found 23 objects where there had been 9. A transaction that makes an object on another shard reserves a stock of blanks there, and
`awaitCollection` counted them until the program gave them up. A shard now reports its blanks, and the count leaves them out (`EmbeddedClusterTest.whatAProgramHasOnlyReservedIsNotCounted`).

## A service's second start lost its map

Found by trying the documents as a new user would. They said to `create` a map and then `setRoot`. On the second start that replaced the root, and 50,000 shipments were freed within 1.5 s. Now a collection is opened or made by its name,
and `setRoot` refuses a name that another object has (`MisuseTest`, `MapsTest`).

## `why` blamed a program for what a named root held

It stopped at the first root that it met, and a program that is using an object is always nearer to it than a named root. It now goes on until it finds
a named root or runs out, and says which (`CommandsTest`). That costs more scans for an object that only a program holds.

## A map's put was refused while the cluster had room

`ElasticityTest` was refused at 84% of the capacity, and in one of 12 more runs on a crowded machine at 79%. The handover of memory was suspected, wrongly: in 8 of the 12, that one among them, the first
refusal was of a map's transaction. A tree moves a node off a full shard only once the cluster's map says that it is full. Until then it grows it in place, and a commit that
takes locks may not wait for room (X5), so it was refused at once. Now `transact` lets go of its locks, pauses and runs the body again, for as long as the map shows room anywhere and a quarter
of its deadline is left (`FullShardCommitTest`). In 24 runs the first refusal then came at 94 or 95%.

## A busy link was taken for a cut one

In `OverloadTest`'s scene with ten thousand callers, 3 of 100 seeds did 16,000 to 35,000 calls where the rest did 55,000 or more. Found by varying the seed, and tracing each frame and each long turn.
A program's pings wait at a node behind its own requests. After 200 ms it took the link for cut, though answers were still coming, and a ping through another node came back at once, since nodes' frames go first.
Each change of route sends all that is unanswered again (N5): in the seed that was traced, about 4,000 requests, six times in 0.7 s, as the route went back and forth. Now a program takes no detour within 200 ms of an answer on the direct link
(`CrowdedRelayTest.aLinkThatBringsAnswersIsNotTakenForCut`). That cured two of the three seeds, and spoiled none.

**The third (19) was cured only later, as [timing-7](bugs/timing-7.md).** A backlog of 3,600 requests left in one packet, and the node served it in one turn of 366 ms. It was deposed, the program sent the backlog to the next leader, and that was deposed in turn.
These simulated nodes take 100 µs for a request, and serve a packet whole. A real one drops a program's frames once they have had 50 ms of a turn (M4), but counts at most 2 ms for each, so one as slow would probably do the same.

| tried, and not kept | bad seeds |
|---|---|
| While a queue stands, at most twice the admission window in flight, of reads and of writes | 13 of 100 |
| The same at all times | 4 of 64 |

In the two seeds of the last row that were traced, the window had grown from about 300 to over 4,000, so the bound only gathered a backlog and then let it go at once. Pacing by the rate of answers was not tried.

## Calls waited for a timer after a slow election

In `PauseTest`'s scene with plans and delays of up to 20 ms, 9 of 600 seeds had a call over 580 ms, which is just the share that the test allows. All nine were traced. A new leader served 370 to 440 ms after the pause, or 500 and 600 in the two
with a split vote; four of the calls were migrations. Most of the rest is round trips that are needed, but two waits were not. A program looked for the leader only every 30 ms or so by then, and now does at every tick for 100 ms after it hears of a new term.
And it paused for 12 ms after each look at a move, however long the look had taken; that time now runs from one look to the next.

| seeds with a call over 580 ms | before | after |
|---|---|---|
| 0 to 599, which were traced | 9 | 2 |
| 600 to 1,799 | 16 | 15 |

So the first row flatters it. Over all 1,800 the 98th percentile went from 575 ms to 558, and the test still has little slack. Of the 17 that are left, three had a split vote. The rest are calls of several rounds that began
up to 160 ms before the pause: migrations, commits, and reads of plans. The three reads that were looked at ended just after a delivery. No further timer was found, but those were not followed request by request.

## A map took values of any type

Found by [a new user's trial](new-user-trial.md). A map remembered only its keys' type. Opened with another record it took a `put`, and from then on every other program's stream failed with `WrongTypeException`.
Maps and named lists now remember their values' type (`OpeningTest`).

## A plain get showed a value as it was after it had left

A value on another shard than its key is a second read. If a transaction replaced it and changed it between the two, `get` gave a state that the key never had: a ticket that was voided as it was replaced. Found by reasoning,
and then `DistantValuesTest` showed it for maps and lists on its first run. Such a read is now a transaction, since [looking at the key again is not enough](new-user-trial.md#a-distant-value).

## `recover --gone` waited for an election that could not be won

Seed 342. A member had been removed without hearing of it, and two of the three voters that it remembered were up. So the command said for ever that the shard "may go on by itself", though that member lacked
committed entries, and the real configuration had no majority. A member that is behind what another has applied no longer counts as a candidate.

## A node stayed out of disk

**Fixed**, as [storage-6](bugs/storage-6.md). Seed 950105 at e98137f, "the cluster does not repair itself". With a `disk` setting of 256 KB, and after several returns to an old disk, one node had a write to its log refused for lack of room, and then a checkpoint.
With no checkpoint it could trim nothing, and it acknowledged nothing for the remaining 41 s. The other two served on. The reserve is there to prevent this.
A trace shows the log at 244 to 257 KB for a state of 5 KB, and still growing in steps of 1,344 bytes while `logRoomBytes` was negative. So something appends without asking for room, and the log was hardly being trimmed. Both were checkpoints that freed nothing.

## `recover --gone` did not force a shard that had lost one disk

**Fixed**, as [operations-12](bugs/operations-12.md). Seeds 918438 and 966983 at e98137f, "the cluster does not repair itself". One member of a shard was gone for good, and the other two had their logs. The simulator's operator names the node and accepts no loss, and the shard
stayed without a leader for 80 s. In both, a former member still had an old copy, whose witnesses were five nodes. By reading, `NodeRemoval.ofStuck` joins the witnesses of every copy, so it would count a second node as absent, though that
is up and merely has no copy any more, and ask for `--accept-loss`. That errs on the safe side. The plan itself is not in the trace, so this is not proved. Both still failed at c28172f.

## The simulator struck a node that was not in the map

Ten seeds of 48,000 at e98137f, 901116 among them, ended in a `NullPointerException` in `LostMajority.strike`. It looked up its victim's id in the cluster's map, which did not have it. The exception was the simulator's own,
and no node's. Since c28172f it does without the id, and all ten pass.

## The status did not name a cut link

**Fixed since, as [timing-9](bugs/timing-9.md).** Torture's seed 185003 at e98137f, with `--grouping always`, broke promise 16. By reading, `RouteTable.detour` claims no detour for a route that already goes through the relay that its group wants, and the status names
only links with a detour. So a cut link that relay groups already avoid would go unreported. Calls and cycles went on.

## The bench's slowest 1% could be empty

`BenchTest` failed. The bound was the p99 of all replans, but hand-offs and migrations are not traced, and they can be the whole of that tail. The bound now comes down until it takes in 1% of the traced ones.
