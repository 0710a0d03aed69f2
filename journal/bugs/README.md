# The bugs of the review, and since

One file for each: how it showed, what caused it, how it was fixed, which test shows it, who found it, and what the fix cost.
Those that are open are in the manual's [known issues](../../docs/reference/known-issues.md) too. [bugs.md](../bugs.md) has the earlier ones, and
[results/known-bugs.md](../../results/known-bugs.md) the reruns on real processes. `KnownIssuesTest` checks that all of these agree.
Where an entry says that its cost was not measured, that is of the fix alone. [true-comparison.md](../true-comparison.md#the-figures-that-the-documents-had) has that of the review's fixes together, with no faults.

## Found by review: lost data and wrong answers, in plain use or by the manual

| id | what went wrong | |
|---|---|---|
| [collector-1](collector-1.md) | live objects were freed, with no fault | fixed |
| [config-file-forms](config-file-forms.md) | a comment after `host` put three copies on one rack, and one after `data` started an empty node | fixed |
| [get-misreads-keys](get-misreads-keys.md) | `get` showed another key's value | fixed |
| [spring-environment](spring-environment.md) | an operator's `DRIFTWOOD_SEEDS` sent a Spring application to another cluster | fixed |
| [unsynced-files](unsynced-files.md) | a power cut could empty new credentials, or let a local cluster be founded again | fixed |
| [ready-too-soon](ready-too-soon.md) | `/ready` opened while shards were a voter short, so a rolling restart took them down | fixed |
| [status-misstatements](status-misstatements.md) | `status` named a link from a node to itself, and counted the whole heap as growth | fixed |
| [client-14](client-14.md) | a write landed after its program had been told that it expired | fixed |
| [shards-1](shards-1.md) | an expired program's write landed after its successor had read that it did not | fixed |
| [client-4](client-4.md) | an interrupted receive took a message, which was lost at close | fixed |
| [collections-17](collections-17.md) | `update` stored nothing if its function changed its copy and returned it | fixed |
| [collections-1](collections-1.md) | a stream in a transaction showed some of the body's later changes | fixed |
| [client-1](client-1.md) | a typed receive destroyed a message that it could not decode | fixed |
| [client-2](client-2.md) | a blocking call on a ForkJoinPool threw, and took effect | fixed |
| [collections-20](collections-20.md) | appends by several threads of one transaction overwrote each other | fixed |
| [client-5](client-5.md) | a transaction's message overtook an earlier send | fixed |
| [operations-1](operations-1.md) | a restore after the cluster had grown freed reachable objects | fixed |
| [operations-3](operations-3.md) | seeds that had lost their disks founded a second, empty cluster | fixed |
| [operations-5](operations-5.md) | forcing the directory made nodes delete whole shards | fixed |
| [operations-6](operations-6.md) | a forced map that arrived late replaced the cluster's | fixed |
| [operations-2](operations-2.md) | after a restore, one old disk undid confirmed writes | fixed |
| [operations-4](operations-4.md) | a new cluster joined its neighbour, and wiping it lost the neighbour's objects | fixed |
| [collections-3](collections-3.md) | a map opened with a reordered key record, or any enum | fixed |
| [shards-2](shards-2.md) | `get` showed values that were never committed | fixed |
| [client-8](client-8.md) | a compare-and-set with a looked-up handle wrote, and returned false | fixed |
| [client-9](client-9.md) | a stale attempt was an error, and was not run again | fixed |

## Found by review: lost data and wrong answers that take more to bring on

| id | what went wrong | |
|---|---|---|
| [storage-1](storage-1.md) | a term that only one disk knew was used again, and an old disk undid confirmed writes | fixed |
| [operations-7](operations-7.md) | a disk that was still being refilled counted as a whole one | fixed |
| [consensus-2](consensus-2.md) | a recovery did not count an empty learner that may have been promoted | fixed |
| [consensus-1](consensus-1.md) | one old disk and two former members recovered an old past, and served it | fixed |
| [storage-4](storage-4.md) | a running node never noticed that its copy was damaged | fixed |
| [collector-2](collector-2.md) | a transaction's view gave out handles that nobody held | fixed |
| [client-11](client-11.md) | a receive that was cancelled as it fell overdue lost its message | fixed |
| [collections-4](collections-4.md) | an expired client joined another cluster, and wrote there | fixed |
| [collections-18](collections-18.md) | the registry of types could be removed like any root | fixed |
| [operations-8](operations-8.md) | a backup that was unpacked over live directories restored nothing | fixed |
| [operations-15](operations-15.md) | `why` called a live object garbage | fixed |
| [lost-bucket](lost-bucket.md) | one lost part kept a whole collection of disk format 2 from ever opening | fixed |
| [collections-7](collections-7.md) | the example brought back a cancelled booking | fixed |
| [collections-19](collections-19.md) | the example's history stopped at 4,097 scans, and dropped those that came late | fixed |

## Found by review: crashes, hangs and security

| id | what went wrong | |
|---|---|---|
| [dns-outage](dns-outage.md) | with DNS out, links that had closed stayed closed | fixed |
| [bad-seed](bad-seed.md) | one stray seed failed a connect, or led it to another cluster | fixed |
| [blocked-loop](blocked-loop.md) | a callback that blocked held up every call, and the lease | fixed |
| [closed-client-kept](closed-client-kept.md) | every client that had been closed stayed on the Java heap | fixed |
| [old-bad-line](old-bad-line.md) | a stray line in a file of digests kept a withdrawn token in force | fixed |
| [security-1](security-1.md) | strangers with no credentials ended secured nodes | fixed |
| [security-2](security-2.md) | small writes to large objects during a checkpoint doubled a node's memory | fixed |
| [storage-2](storage-2.md) | a heap that once held small objects filled every disk | fixed |
| [storage-3](storage-3.md) | a leader whose disk hung stopped its shard | fixed |
| [timing-1](timing-1.md) | transactions that only read kept out the only writer | fixed |
| [shards-3](shards-3.md) | two-round commits on a wide object made every cycle give up | fixed |
| [collector-5](collector-5.md) | transactions on a wide object made three cycles in four fail | fixed |
| [security-3](security-3.md) | one burst blocked a shard for minutes, even through a restart | fixed |
| [security-4](security-4.md) | one frame with chosen keys stopped a node for seconds | fixed |
| [storage-5](storage-5.md) | a member with no room was never sent the copy that would make some | fixed |
| [storage-6](storage-6.md) | a member that had logged far more than it had applied ran out of disk | fixed |
| [client-6](client-6.md) | an expired client could not join again while its seeds were down | fixed |
| [client-3](client-3.md) | a transaction that waited for room never ended after a close or an expiry | fixed |
| [collections-5](collections-5.md) | an index with many keys for each value could never be built, and an entry could not be removed | fixed |
| [operations-9](operations-9.md) | the directory's majority could stay on one host | fixed |

## Found by review: other broken promises

| id | what went wrong | |
|---|---|---|
| [timing-2](timing-2.md) | freeing garbage stopped a node's loop for tens of milliseconds | fixed |
| [timing-3](timing-3.md) | the coordinator asked every program for its roots in one turn | fixed |
| [timing-4](timing-4.md) | programs that left together had all their client roots exported in one record | fixed |
| [timing-5](timing-5.md) | the sum of collection in a turn had no bound, and arriving marks were not counted | fixed |
| [timing-10](timing-10.md) | torture called some records kept that broke promises 7, 13 and 19 | fixed |
| [timing-6](timing-6.md) | a contended transaction used up its deadline before it could queue | fixed |
| [collector-3](collector-3.md) | a pause of the nodes expired a program that never stopped renewing | fixed |
| [collector-4](collector-4.md) | a channel whose last receive was given up was never collected | fixed |
| [client-7](client-7.md) | a connection that gave up while it joined left a program behind | fixed |
| [collections-2](collections-2.md) | a scope's stream showed a value in a state that its key never had | fixed |
| [collections-8](collections-8.md) | a Spring test that asked for an embedded cluster wrote to the real one | fixed |
| [operations-10](operations-10.md) | `drain` and `forget` let go of a node that was still needed | fixed |
| [operations-13](operations-13.md) | `cluster up` and `down` said what was not so, and `--dir` was ignored | fixed |
| [operations-11](operations-11.md) | a drain put two voters of a shard on one host | fixed |
| [operations-12](operations-12.md) | `recover --gone` warned of a loss that could not happen | fixed |
| [operations-14](operations-14.md) | the balancers copied one member to and fro for ever | fixed |
| [timing-7](timing-7.md) | a backlog deposed one leader after another | fixed |
| [timing-8](timing-8.md) | one old abort doubled a program's patience for good | fixed |
| [timing-9](timing-9.md) | the status did not name a cut link that relay groups already avoided | fixed |
| [shards-4](shards-4.md) | migration made objects of a healthy shard depend on one that was down | **open** |
| [shards-5](shards-5.md) | a transaction on many migrated objects ran out of time | fixed |
| [shards-6](shards-6.md) | the order of a transaction's writes decided whether it was an error | fixed |
| [collections-6](collections-6.md) | a map whose root was on a full shard stopped at 64 keys | fixed |
| [collections-9](collections-9.md) | a watch of over 1 MiB ran its query for ever | fixed |
| [collections-10](collections-10.md) | an expiry in mid-stream gave `ClosedException`, and ended a watch | fixed |
| [collections-11](collections-11.md) | three rules for changing a record failed | fixed |
| [collections-12](collections-12.md) | a half-dropped index was called ready, and one that was built again was called dropped | fixed |
| [collections-13](collections-13.md) | a record that had been stored could not be read | fixed |
| [collections-14](collections-14.md) | a transaction could not read a set of its own new objects | fixed |
| [collections-15](collections-15.md) | closing a map did not end its watches | fixed |
| [collections-16](collections-16.md) | calls on collections overran their deadlines | fixed |
| [client-12](client-12.md) | a transaction that only read said that it might have taken effect | fixed |
| [client-13](client-13.md) | a migration near an object went to where that used to be | fixed |
| [client-15](client-15.md) | a `tx.create` that met a limit spoiled its transaction | fixed |
| [security-5](security-5.md) | an absent program's reads were all served in one turn | fixed |
| [security-6](security-6.md) | tickets that never ended took all of a shard's places | fixed |
| [security-7](security-7.md) | a root on another shard could not be listed or removed | fixed |
| [security-8](security-8.md) | programs that never expired took every place, or filled the heap with replies | fixed |
| [client-10](client-10.md) | an altered ticket left a search that never ended | fixed |

## Found by testers

| id | what went wrong | |
|---|---|---|
| [ready-while-founding](ready-while-founding.md) | `cluster up` returned while a restored cluster still let no program in | fixed |
| [tester-back-2](tester-back-2.md) | an `open` that had built one index said that it had no effect | fixed |
| [tester-back-1](tester-back-1.md) | a message that a successor had inherited was lost in silence when the JVM exited | fixed |
| [tester-back-3](tester-back-3.md) | a message was lost in silence if an abandoned receive's take was never answered | fixed |
| [tester-calls-1](tester-calls-1.md) | a message that could not be put back was lost at an orderly close | fixed |
| [tester-calls-2](tester-calls-2.md) | a mix of plain sends and transactions on one channel stalled | fixed |
| [tester-calls-3](tester-calls-3.md) | messages whose lists were being read were put back in reverse order | fixed |
| [tester-calls-4](tester-calls-4.md) | a move that was called off said that the heap was full | fixed |
| [tester-calls-5](tester-calls-5.md) | a list's `set` on the client's loop threw after a second's rest | fixed |
| [tester-calls-9](tester-calls-9.md) | a transaction did not wait at a full channel, and a map gave back a handle that it did not hold | fixed |
| [tester-client-1](tester-client-1.md) | a collection's iterator that was asked again after a refusal skipped entries | fixed |
| [tester-client-10](tester-client-10.md) | the example rejected the repeat of its own request | fixed |
| [tester-client-2](tester-client-2.md) | a typed receive took a message, and then claimed no effect when its client closed or expired | fixed |
| [tester-client-3](tester-client-3.md) | changing the programs' token as the manual says locked every running program out | fixed |
| [tester-client-4](tester-client-4.md) | one read in a transaction froze the whole client | fixed |
| [tester-client-5](tester-client-5.md) | a `tx.set` that met a limit was half made | fixed |
| [tester-client-6](tester-client-6.md) | a list's `readAsync` blocked on the loop, and a map that a body had closed could not split | fixed |
| [tester-client-7](tester-client-7.md) | the example confirmed a scan with no time, and then failed every later one | fixed |
| [tester-client-8](tester-client-8.md) | on a full heap, a transaction could not read a list whose last page was full | fixed |
| [tester-client-9](tester-client-9.md) | after an expiry, a read built a dropped index again | fixed |
| [tester-core-1](tester-core-1.md) | one lost disk and a restart together stop a group until an operator speaks | **open** |
| [tester-forced-5](tester-forced-5.md) | after a loss, a running program's list kept its old size | fixed |
| [tester-forced-6](tester-forced-6.md) | after a loss, a list refused sets below its size | fixed |
| [tester-gc-1](tester-gc-1.md) | reads of a shard whose log was stuck still stopped collection | fixed |
| [tester-gc-2](tester-gc-2.md) | a cycle whose shards were all absent was kept for ever | fixed |
| [tester-gc-3](tester-gc-3.md) | a shard with a very slow log kept garbage from being collected anywhere | fixed |
| [tester-gc-4](tester-gc-4.md) | one migration out of a shard whose log was stuck stopped collection on the others | fixed |
| [tester-kept-1](tester-kept-1.md) | a message that was kept for an idle or departed consumer stopped a small channel, and came late to the next | fixed |
| [tester-kept-3](tester-kept-3.md) | an index build that met a limit said that it had had no effect | fixed |
| [tester-kept-5](tester-kept-5.md) | indexes that were built one by one could make an entry too large to remove | fixed |
| [tester-manual-1](tester-manual-1.md) | a shard whose three nodes were put back from a backup served the past | fixed |
| [tester-manual-2](tester-manual-2.md) | `evict --silent` evicted a program that had been back for half a minute | fixed |
| [tester-manual-3](tester-manual-3.md) | nodes that waited as copies said that they were healthy, and the manual had gaps | fixed |
| [tester-manual-4](tester-manual-4.md) | the manual's way to give up a past wiped every other shard on the same nodes | fixed |
| [tester-moves-1](tester-moves-1.md) | on a full shard, a move to an unreachable shard was never called off | fixed |
| [tester-nodes-1](tester-nodes-1.md) | a shard that could not log stopped all collection | fixed |
| [tester-nodes-2](tester-nodes-2.md) | a leader whose disk was slower than its load never handed over | fixed |
| [tester-nodes-3](tester-nodes-3.md) | a wide object that got shorter made every cycle give up | fixed |
| [tester-nodes-4](tester-nodes-4.md) | a quiet shard was handed back to a node with a slow disk every four seconds | fixed |
| [tester-ops-1](tester-ops-1.md) | nodes that restarted on each other's IP addresses stopped the cluster for good | fixed |
| [tester-ops-2](tester-ops-2.md) | `why` said that no named root led to an object, though one always did | fixed |
| [tester-ops-3](tester-ops-3.md) | a node that had lost its newest log file counted as a witness | fixed |
| [tester-ops-4](tester-ops-4.md) | after a recovery with a loss, new transactions were confirmed and their objects did not exist | fixed |
| [tester-ops-6](tester-ops-6.md) | in a secured cluster, one wrong clock kept everything down | fixed |
| [tester-ops-7](tester-ops-7.md) | `recover --gone` waited in silence when no spare had room | fixed |
| [tester-ops-failing-disk](tester-ops-failing-disk.md) | `recover SHARD` could start a shard empty over a good copy | fixed |
| [tester-overload-1](tester-overload-1.md) | an overload of costly writes that followed many cheap calls was hardly shed | fixed |
| [tester-overload-2](tester-overload-2.md) | a network that slowed in two steps was taken for an overload | fixed |
| [tester-placement-1](tester-placement-1.md) | a collection on healthy shards stopped growing while another shard was down | fixed |
| [tester-programs-1](tester-programs-1.md) | a call of several writes said that it had no effect, when it had some | fixed |
| [tester-programs-2](tester-programs-2.md) | a record could be taken out of a sealed interface | fixed |
| [tester-programs-3](tester-programs-3.md) | a program was not told that its collection had been deleted | fixed |
| [tester-raft-1](tester-raft-1.md) | an old order to force a group on was used again, with nobody asked | fixed |
| [tester-raft-2](tester-raft-2.md) | a power cut stopped a shard until an operator spoke, though no disk was lost | fixed |
| [tester-raft-3](tester-raft-3.md) | the tests' operators helped any group that asked | fixed |
| [tester-raft-4](tester-raft-4.md) | a log that had lost its tail counted as a witness | fixed |
| [tester-raft-5](tester-raft-5.md) | a log and its end record that had both lost their tails counted as a witness | fixed |
| [tester-record-7](tester-record-7.md) | a program that expired, joined again and later exited still lost the messages that it had kept | fixed |
| [tester-record-8](tester-record-8.md) | after an expiry, a channel's only consumer got later messages while an earlier one was held back | fixed |
| [tester-record-9](tester-record-9.md) | every named collection stops while the roots' shard is out of reach | fixed |
| [tester-shard-1](tester-shard-1.md) | a write that waited for one locked object held up transactions on all that it named | fixed |
| [tester-shard-2](tester-shard-2.md) | readers still kept out a writer that found its object by a key | fixed |
| [tester-shard-3](tester-shard-3.md) | a leader whose checkpoint was far behind held up every write of its shard | fixed |
| [tester-shard-4](tester-shard-4.md) | a transaction could still freeze its client, in two other ways | fixed |
| [tester-client3-4](tester-client3-4.md) | objects of a type that was lost and declared again could not have their fields set | fixed |
| [tester-client4-1](tester-client4-1.md) | a transaction that lost on a named root never got its turn | fixed |
| [tester-forced-1](tester-forced-1.md) | after a recovery with a loss, a running program's puts went to leaves that were not in the tree | fixed |
| [tester-forced-2](tester-forced-2.md) | after a recovery with a loss, programs disagreed about types | fixed |
| [tester-forced-3](tester-forced-3.md) | an object whose migration was partly lost "kept moving" for ever | fixed |
| [tester-forced-4](tester-forced-4.md) | after a loss that left a map's split half done, later puts vanished | fixed |
| [tester-tools-1](tester-tools-1.md) | `restore` took a backup that was mixed from two stops | fixed |
| [tester-tools-10](tester-tools-10.md) | two processes with one address went unnoticed | fixed |
| [tester-tools-11](tester-tools-11.md) | the refusal of an old data directory advised emptying it | fixed |
| [tester-tools-12](tester-tools-12.md) | `recover --gone` gave up a left-out copy, and said that nothing could be lost | fixed |
| [tester-tools-13](tester-tools-13.md) | `drain` said that a node with a left-out copy held nothing | fixed |
| [tester-tools-14](tester-tools-14.md) | status said that a recovery under disk version 4 had left out entries, which it could not know | fixed |
| [tester-tools-15](tester-tools-15.md) | two directories used up every program id between them | fixed |
| [tester-ops5-1](tester-ops5-1.md) | a loss under disk version 4 did not count after the upgrade, so a lost field was read as another | fixed |
| [tester-tools-16](tester-tools-16.md) | a shard that was forced twice into the same epoch gave one reference to two objects | fixed |
| [tester-tools-2](tester-tools-2.md) | after a recovery with a loss, a type's number was given out twice | fixed |
| [tester-tools-3](tester-tools-3.md) | after a recovery with a loss, one reference named two objects | fixed |
| [tester-tools-4](tester-tools-4.md) | `restore --allow-killed` took directories whose logs had lost their ends | fixed |
| [tester-tools-5](tester-tools-5.md) | a program that kept asking for the status locked the operator out | fixed |
| [tester-tools-6](tester-tools-6.md) | a forced recovery replaced the disk with the real past, if the past that it went on from had a later term | fixed |
| [tester-tools-7](tester-tools-7.md) | the balancer placed a shard on a node that kept a left-out copy of it, and one restart then left it with two copies | fixed |
| [tester-tools-8](tester-tools-8.md) | a second forced recovery of a shard with left-out copies never finished | fixed |
| [tester-tools-9](tester-tools-9.md) | the only way back to left-out copies was a command that said that it deleted them | fixed |
| [tester-types-4](tester-types-4.md) | two changes of a type passed `declare`, and stored objects could not be read | fixed |
| [tester-witness-1](tester-witness-1.md) | after snapshots, a forced recovery let a running program be answered from the past | fixed |
| [tester-witness-2](tester-witness-2.md) | a program that saw a forced recovery which snapshots then undid was never served and never expired | fixed |
| [tester-types-1](tester-types-1.md) | after a loss, a record that had gained a field could no longer read its old objects | fixed |
| [tester-types-2](tester-types-2.md) | after a loss, a lost field was still read as another, with nobody having vouched | fixed |
| [tester-types-3](tester-types-3.md) | the first call to meet a line that had been put back could give `WrongTypeException` | fixed |
| [write-only-overload](write-only-overload.md) | on slow disks, a program that only wrote never came out of an overload | fixed |
| [busy-sender](busy-sender.md) | beside thousands of its own sends, a program's other calls wait for half their deadline | fixed |
| [lazy-list-hangs-the-loop](lazy-list-hangs-the-loop.md) | a record whose list reads as it is iterated hangs its client for good | fixed |
| [send-passes-a-waiting-commit](send-passes-a-waiting-commit.md) | short of credit, a transaction's message is overtaken by a later one | fixed |
| [listener-holds-a-commit](listener-holds-a-commit.md) | a listener that blocked at a commit kept its transaction from returning | fixed |
| [listener-gets-a-wrapper](listener-gets-a-wrapper.md) | metrics counted every failed read in a transaction as an error | fixed |
| [shared-overload](shared-overload.md) | several programs that together flood a shard's disks are not shed | fixed |
| [six-member-directory](six-member-directory.md) | a directory that had been forced on kept six members | fixed |
| [cycles-said-to-go-on](cycles-said-to-go-on.md) | `status` said that cycles were going on without some shards, while none could run | fixed |
| [silent-restore](silent-restore.md) | a program that was left running through a restore was never told why it was refused | fixed |
| [forgotten-too-soon](forgotten-too-soon.md) | a new coordinator would forget a node that was running | fixed |
| [unlinking-when-full](unlinking-when-full.md) | on a full heap, a key of a map with an index could not be removed | fixed |
| [roll-call-wait](roll-call-wait.md) | after a shard's full restart, calls to it wait 2 s for another group that is down | **open** |
| [crash-loop-cycles](crash-loop-cycles.md) | a program that died again and again stopped complete cycles | fixed |
| [slow-search-after-loss](slow-search-after-loss.md) | after one forced recovery, long searches of an index in a transaction were refused for good | fixed |
| [close-on-a-full-shard](close-on-a-full-shard.md) | `close` can wait for ever for room that only the closing program holds | fixed |

## Found while fixing the others

| id | what went wrong | |
|---|---|---|
| [bench-farewell](bench-farewell.md) | a planner of the benchmark could fail as it left | fixed |
| [busy-loop-window](busy-loop-window.md) | a program took its own long turns for a slow disk | fixed |
| [churn-past-the-limit](churn-past-the-limit.md) | torture built more indexes on one map than a map may have | fixed |
| [lost-alternative](lost-alternative.md) | after a loss, a record inside another could be read by the fields of another version | fixed |
| [limit-lifted-early](limit-lifted-early.md) | a node that returned with less memory could load more than fitted | fixed |
| [missing-head-record](missing-head-record.md) | `restore --allow-killed` took a log that was cut short, if its records were gone too | fixed |
| [no-room-for-a-copy](no-room-for-a-copy.md) | a node whose disk was too full to catch up passed for healthy | fixed |
| [no-room-in-an-outage](no-room-in-an-outage.md) | a shard with a leader refused every new object while other shards were down | fixed |
| [lost-index-entry](lost-index-entry.md) | after a loss, a write blamed an index's function for an entry that the recovery had lost | fixed |
| [hasty-recovery](hasty-recovery.md) | a shard that had gone back to snapshots served for a moment, though the directory was up | fixed |
| [closed-end-record](closed-end-record.md) | a node that could open no file stopped writing to those that it had open | fixed |
| [collections-21](collections-21.md) | a program went on writing to a collection whose root had gone | fixed |
| [collections-22](collections-22.md) | a watch missed a change if its caller had changed the last value | fixed |
| [collections-23](collections-23.md) | a `BigDecimal` key of 100 came back as 1E+2 | fixed |
| [closed-while-reading](closed-while-reading.md) | a message whose receive was still reading it at an exit was lost, though its shard was in reach | fixed |
| [cut-off-exit](cut-off-exit.md) | a program that exited while it was cut off took with it a message that it had not yet put back | fixed |
| [forced-twice-types](forced-twice-types.md) | if the roots' shard is forced twice into the same epoch, two types can get one number | fixed |
| [jammed-moves](jammed-moves.md) | on a narrow link, migrations were repeated faster than it could carry them | fixed |
| [old-program](old-program.md) | an older program's write erased the fields that a newer one had added | fixed |
| [old-program-merge](old-program-merge.md) | an older program's write could still erase added fields, or store what it had not been given | fixed |
| [older-copy](older-copy.md) | a record that an older program reads, and stores somewhere else, lacked what a newer one had added | fixed |
| [search-of-a-deleted-map](search-of-a-deleted-map.md) | a search of a deleted map could blame its index, and not say that the map was gone | fixed |
| [set-of-a-new-object](set-of-a-new-object.md) | a transaction could not set a field of its own new object, if the type might have several numbers | fixed |
| [racing-declarations](racing-declarations.md) | after a loss, programs that declared together failed or were late, and a rejoin needed the roots' shard | fixed |
| [recover-too-soon](recover-too-soon.md) | `recover SHARD` failed if it came just after the directory had been forced | fixed |
| [rest-verdict](rest-verdict.md) | the simulator took the collector's rests for cycles that had stopped | fixed |
| [rivals-move](rivals-move.md) | `migrate` can report success for a move that was called off, if a rival then moves the object | fixed |
| [several-deadlines](several-deadlines.md) | a call on one key of a collection could take several deadlines | fixed |
| [risen-rate](risen-rate.md) | a program whose rate rises as the network slows is held to its old rate | fixed |
| [tester-exit-1](tester-exit-1.md) | a consumer of an empty channel never exited if the cluster had stopped first | fixed |
| [tester-exit-2](tester-exit-2.md) | a Spring application whose default handler called `System.exit` never stopped | fixed |
| [tester-exit-3](tester-exit-3.md) | a JVM waited for ever to put a message back into a cluster that was gone | fixed |
| [fourth-voter](fourth-voter.md) | status took a shard that needed an operator for one that was electing | fixed |
| [tester-out4-1](tester-out4-1.md) | a message that points to objects can't go back if its client is slow to join again after an expiry | fixed |
| [tester-out5-1](tester-out5-1.md) | a close that gave up after 30 s lost what a message pointed to, or gave a message only to a handler that logs | fixed |
| [may-be-back](may-be-back.md) | a message that `close` hands over may be in its channel too | fixed |
| [departed-not-silent](departed-not-silent.md) | a program that closed as a cycle began could abandon it | fixed |
| [directory-lock](directory-lock.md) | a refused opening gave up the lock on a data directory | fixed |
| [dropped-learner](dropped-learner.md) | a learner that was dropped just after a forced recovery stayed for ever | fixed |
| [free-slots](free-slots.md) | a heap that once held very many small objects held less with the advised disk | fixed |
| [excused-past](excused-past.md) | a loss in the directory excused a program of a past that snapshots had undone | fixed |
| [forgotten-recoveries](forgotten-recoveries.md) | three full restarts hid that a cluster had gone back to snapshots | fixed |
| [forgotten-pages](forgotten-pages.md) | after a rejoin, a list's `readAsync` on the client's loop threw for ever | fixed |
| [founded-on-one-disk](founded-on-one-disk.md) | one failure just after a salvage lost whole shards | fixed |
| [founded-twice](founded-twice.md) | a shard that was founded after the snapshots, in both pasts, served a program of the undone one | fixed |
| [false-overload](false-overload.md) | a cluster that had only become slow was taken for a full one | fixed |
| [half-set-all](half-set-all.md) | a transaction committed half of a `setAll` that had failed | fixed |
| [hung-stop](hung-stop.md) | a node whose disk hung did not end on SIGTERM | fixed |
| [left-behind](left-behind.md) | a program that has gone can keep others from issuing tickets for a day | **open** |
| [left-out-forgotten](left-out-forgotten.md) | a new coordinator ran cycles beside a left-out copy whose node was silent | fixed |
| [locks-behind-a-send](locks-behind-a-send.md) | a commit held its locks while it waited behind a send | fixed |
| [long-pieces](long-pieces.md) | three pieces of collection took tens of milliseconds | fixed |
| [loops-abort-each-other](loops-abort-each-other.md) | one abort on a program's later loop stopped its earlier loops' commits at that shard for good | fixed |
| [many-trips](many-trips.md) | on a slow network, a call of many round trips that meets an election takes over 580 ms | **open** |
| [map-futures](map-futures.md) | a write to a map that a transaction's body had in flight was dropped, failed, or stalled the client | fixed |
| [changed-component](changed-component.md) | a writer that had not declared an index gave it wrong keys | fixed |
| [mute-leader](mute-leader.md) | with one member down and one slow disk, a group never kept a leader | fixed |
| [new-place](new-place.md) | a shard that had just opened was called a mistake in the program | fixed |
| [open-push-not-in-the-books](open-push-not-in-the-books.md) | the simulator took what an open push held for garbage | fixed |
| [open-read-verdict](open-read-verdict.md) | the simulator took what an open read held for garbage | fixed |
| [overlooked-shard](overlooked-shard.md) | torture's operator did not force a shard that status told it to | fixed |
| [overtaken-release](overtaken-release.md) | a message could be acknowledged after it had been released | fixed |
| [piled-probes](piled-probes.md) | the probes of a log that was stuck piled up in its leader's memory | fixed |
| [piled-repeats](piled-repeats.md) | repeats to a shard whose log was stuck took the memory that its node's other shards read with | fixed |
| [unseen-acknowledgement](unseen-acknowledgement.md) | a transaction acknowledged a message that nobody had seen | fixed |
| [pipelined-beside-prepared](pipelined-beside-prepared.md) | sends that are in flight together can be refused beside transactions that send on several shards | fixed |
| [put-back-order](put-back-order.md) | a message that is put back can reach a rival consumer, and after a later one | fixed |
| [quarantine-record](quarantine-record.md) | the list of files that are set aside could outgrow a record | fixed |
| [queued-moves](queued-moves.md) | on a slow network, migrations of one object wait for each other for over a second | **open** |
| [recovery-1](recovery-1.md) | a forced recovery that a restart cut short had to be forced again | fixed |
| [recovery-2](recovery-2.md) | the writes of members that a forced recovery had left out were deleted when they came back, under "All is well" | fixed |
| [recovery-3](recovery-3.md) | a shard that is forced on without members that are only cut off has two pasts, of which one is served | **open** |
| [second-order-on-empty-nodes](second-order-on-empty-nodes.md) | a second forced recovery went on from a log of two epochs back | fixed |
| [recovery-4](recovery-4.md) | a directory that had been forced on without could free what the new one's programs held | fixed |
| [recovery-5](recovery-5.md) | two programs could get one id, after the directory had been forced twice | fixed |
| [resealed-copy](resealed-copy.md) | a node that was started on an incomplete copy sealed it as complete | fixed |
| [running-program-snapshot](running-program-snapshot.md) | a program that was left running while every node went back to a snapshot was answered from the past | fixed |
| [shards-7](shards-7.md) | `get` could show a committed object as a reserved blank | fixed |
| [shifted-wide-object](shifted-wide-object.md) | shifting the references of a very wide object often enough stopped cycles | fixed |
| [shuffled-wide-object](shuffled-wide-object.md) | shuffling the references of a very wide object often enough makes cycles give up | fixed |
| [slow-failover](slow-failover.md) | a failover took more round trips than it needs | fixed |
| [reads-behind-a-write](reads-behind-a-write.md) | a program's reads waited for a stalled disk, behind its own writes | fixed |
| [slow-learner](slow-learner.md) | a learner of a busy shard gained slowly on its log, or not at all | fixed |
| [slow-adoption](slow-adoption.md) | a coordinator that was slow to begin took running nodes for missing | fixed |
| [snapshots-of-a-group](snapshots-of-a-group.md) | a group whose members were all started on snapshots served the past, beside the rest | fixed |
| [stale-laggard](stale-laggard.md) | a new leader resent all that a voter had lacked long before | fixed |
| [stale-marks](stale-marks.md) | a copy that was set aside kept the marks of earlier identities | fixed |
| [standing-queue](standing-queue.md) | when writes are slow, transactions on a few shared objects queue until their deadline | **open** |
| [starved-reader](starved-reader.md) | a leader never got to read its log for its followers | fixed |
| [stranded-messages](stranded-messages.md) | a message that was taken for an abandoned receive was lost at an expiry or an exit | fixed |
| [stray-quick-read](stray-quick-read.md) | one quick read made a program take its own queue for a slow disk | fixed |
| [undone-map](undone-map.md) | a program whose map was of an undone time was refused for ever | fixed |
| [unexplained-waits](unexplained-waits.md) | with no fault, a call now and then waits over 5 ms | **not fixed, and has no test** |
| [unheard-comparison](unheard-comparison.md) | one cut link stopped every cycle after a forced recovery | fixed |
| [whole-cluster-snapshot](whole-cluster-snapshot.md) | a cluster whose disks have all gone back in time goes on unnoticed | **open** |
| [wrong-cluster-command](wrong-cluster-command.md) | an operator's command went to another cluster, which had taken a node's address | fixed |
| [wide-barrier](wide-barrier.md) | the global barrier passes over a very wide object at one go | fixed |
| [sorted-cuts-not-sent](sorted-cuts-not-sent.md) | a mark ends without the remote references that a wide object lost | fixed |
| [compaction-peak](compaction-peak.md) | a full shard takes nearly twice its limit while it compacts | fixed |
| [withdrawn-pre-vote](withdrawn-pre-vote.md) | a member that had given way still split the vote | fixed |

## Found in the release at c0f53b60, and while fixing it

| id | what went wrong | |
|---|---|---|
| [abandoned-transaction-keeps-garbage](abandoned-transaction-keeps-garbage.md) | a body that never completed kept all that it had read | fixed |
| [added-index-stops-old-writers](added-index-stops-old-writers.md) | an index on a new component failed every write of the older program | fixed |
| [admitted-puts-refused](admitted-puts-refused.md) | a map's puts are let in, and then their own requests are refused | fixed |
| [appends-outlast-deadline](appends-outlast-deadline.md) | a transaction of 5,000 appends ran out of time | fixed |
| [backup-across-finish-upgrade](backup-across-finish-upgrade.md) | a backup said protocol 9, and held shards of protocol 10 | fixed |
| [backup-beside-bad-disk](backup-beside-bad-disk.md) | a backup never ended while one node's disk failed or hung | fixed |
| [backup-beside-cut-link](backup-beside-cut-link.md) | no backup could be made while a follower was cut off from its leader | fixed |
| [backup-fails-half-full](backup-fails-half-full.md) | no backup could be made of a cluster that was half full | fixed |
| [backup-floods-its-link](backup-floods-its-link.md) | no backup could be made of many shards over a modest link | fixed |
| [behind-splits-mixed-members](behind-splits-mixed-members.md) | members of two releases applied a request differently | fixed |
| [blocked-callbacks-hold-up-channel-calls](blocked-callbacks-hold-up-channel-calls.md) | blocked callbacks held up blocking calls on channels | fixed |
| [blocked-log-stops-node](blocked-log-stops-node.md) | a log that was not read stopped each node in turn | fixed |
| [bounded-add-after-append](bounded-add-after-append.md) | an add that was out of bounds was refused as a conflict, for ever | fixed |
| [bulk-call-refuses-itself](bulk-call-refuses-itself.md) | one `putAll` overran the client's queues on an idle cluster | fixed |
| [bystander-write-held](bystander-write-held.md) | the collector holds up a large write that has no references | fixed |
| [capped-backlog-never-sheds](capped-backlog-never-sheds.md) | an overload that filled a client's queue was no longer shed | fixed |
| [caught-unreadable-stops-queue](caught-unreadable-stops-queue.md) | a worker that caught an unreadable message never got past it | fixed |
| [changed-index-misses-entries](changed-index-misses-entries.md) | an index whose function had changed missed entries | fixed |
| [channel-outgrows-capacity](channel-outgrows-capacity.md) | a channel for 4 held 200 messages | **open** |
| [client-closed-by-brief-shortage](client-closed-by-brief-shortage.md) | a moment's shortage of memory closed a client for good | fixed |
| [client-dead-after-oom](client-dead-after-oom.md) | a full Java heap left calls and `close` waiting for ever | fixed |
| [close-loses-cancelled-ticket](close-loses-cancelled-ticket.md) | a client closed before it had put a ticket back | fixed |
| [close-makes-read-unknown](close-makes-read-unknown.md) | a read-only transaction says that it may have taken effect after a close | fixed |
| [combined-receive-is-acknowledged](combined-receive-is-acknowledged.md) | a commit acknowledged a message whose stage was skipped | fixed |
| [comment-changes-placement](comment-changes-placement.md) | two forms of comment changed a node's labels in silence | fixed |
| [commit-hangs-behind-late-sends](commit-hangs-behind-late-sends.md) | transactions behind late sends never ended | fixed |
| [commit-waits-for-its-own-room](commit-waits-for-its-own-room.md) | a commit waited behind a send that needed its messages' room | fixed |
| [contended-transactions-leak](contended-transactions-leak.md) | each transaction that lost a conflict leaked memory in the client | fixed |
| [convert-makes-object-a-message](convert-makes-object-a-message.md) | an ordinary object became a message that nobody had sent | fixed |
| [converted-at-wrong-address](converted-at-wrong-address.md) | a start at a wrong address deleted a converted directory's shards | fixed |
| [converted-blank-unreadable](converted-blank-unreadable.md) | a blank of format 2 could not be read after the conversion | fixed |
| [copy-after-set-loses-data](copy-after-set-loses-data.md) | a record that was read after a set in the same transaction lacked its newer data | fixed |
| [costly-bounds-hold-other-shards](costly-bounds-hold-other-shards.md) | one frame of locks held a node's loop for over a second | fixed |
| [costly-flood-deposes-leaders](costly-flood-deposes-leaders.md) | a flood of costly calls deposes one leader after another | fixed |
| [costly-frame-deposes-leader](costly-frame-deposes-leader.md) | one frame of calls that have just become costly can cost an election | fixed |
| [crash-after-zone-and-coordinator](crash-after-zone-and-coordinator.md) | each new coordinator began a dead zone's grace period afresh | fixed |
| [crash-beside-stopped-node](crash-beside-stopped-node.md) | a crash beside a dead zone and a stopped node leaves shards waiting for the zone | fixed |
| [create-near-former-stop](create-near-former-stop.md) | a transaction cannot create near an object while a shard that the object has left is down | fixed |
| [dead-channels-take-all-client-room](dead-channels-take-all-client-room.md) | sends to many channels of a dead shard got all large calls refused | fixed |
| [dead-consumer-keeps-room](dead-consumer-keeps-room.md) | a killed consumer's leases kept a channel full | fixed |
| [dead-home-fills-participant](dead-home-fills-participant.md) | doomed transactions took all of a healthy shard's places | fixed |
| [dead-programs-outlast-restarts](dead-programs-outlast-restarts.md) | dead programs never expired during rolling restarts, and the heap filled | fixed |
| [dead-shard-takes-all-client-room](dead-shard-takes-all-client-room.md) | calls that waited for one shard or channel got all large calls refused | fixed |
| [decoded-receive-is-acknowledged](decoded-receive-is-acknowledged.md) | a commit acknowledged a message that its body had read, though a later stage was skipped | fixed |
| [deep-stack-hangs-transaction](deep-stack-hangs-transaction.md) | an error was swallowed, and the transaction never ended | fixed |
| [deleted-lock-file](deleted-lock-file.md) | a second node could use a data directory once its lock file was deleted | fixed |
| [detour-fails-bulk](detour-fails-bulk.md) | a busy relay is taken for a dead one, and large calls on a detour fail | fixed |
| [detour-starves-lease](detour-starves-lease.md) | a program expires while its large writes crowd its detour | fixed |
| [detour-stuck-on-crowded-relay](detour-stuck-on-crowded-relay.md) | a detour stayed on a relay that passed only small frames | fixed |
| [discard-all-repeats](discard-all-repeats.md) | a resent `discard --all` discarded a target that was kept after it | fixed |
| [discard-logged-before-switch](discard-logged-before-switch.md) | a node would log a command that members of the earlier release cannot read | fixed |
| [disk-lost-in-conversion](disk-lost-in-conversion.md) | one lost disk left a converted cluster with only a salvage | fixed |
| [dropped-voter-returns](dropped-voter-returns.md) | a voter that was being dropped took part in a recovery, and a write was lost | fixed |
| [embedded-by-registrar-reaches-real-cluster](embedded-by-registrar-reaches-real-cluster.md) | a test that set the embedded property from a bean reached the real cluster | fixed |
| [embedded-slice-reaches-real-cluster](embedded-slice-reaches-real-cluster.md) | a slice test that asked for the embedded cluster reached the real one | fixed |
| [embedded-stuck-after-close](embedded-stuck-after-close.md) | a client that was closed in one test's outage failed the next test | fixed |
| [embedded-test-in-child-context](embedded-test-in-child-context.md) | a child context's bean sent a Spring test to the real cluster | fixed |
| [embedded-test-reaches-real-cluster](embedded-test-reaches-real-cluster.md) | a trailing space sent a Spring test to the real cluster | fixed |
| [embedded-test-under-parent-context](embedded-test-under-parent-context.md) | a parent context's bean sent a Spring test to the real cluster | fixed |
| [endless-grace-overflows](endless-grace-overflows.md) | with a `grace` of decades, a mass silence made nodes dead at once | fixed |
| [endless-lease-overflows](endless-lease-overflows.md) | an endless lease threw `ArithmeticException` | fixed |
| [equal-records-hide-entry](equal-records-hide-entry.md) | if a lambda compares nested records that have gained a component, searches can miss entries, and neither version can open the map again | fixed |
| [example-inbox-dies](example-inbox-dies.md) | two large scans killed the example's worker for good | fixed |
| [example-never-retries-scan](example-never-retries-scan.md) | the example set aside a repeated scan without trying it | fixed |
| [export-drops-scale](export-drops-scale.md) | `export` wrote 100.00 as 1E+2 | fixed |
| [export-fails-on-dates](export-fails-on-dates.md) | one date ended `export` | fixed |
| [failed-directory-sync-believed](failed-directory-sync-believed.md) | a repeated sync of the directory was believed, and a power cut took a log's file | fixed |
| [failed-directory-writeback-unseen](failed-directory-writeback-unseen.md) | the kernel's own failure to write a new file's name went unseen | fixed |
| [failed-sync-then-restart](failed-sync-then-restart.md) | a batch whose sync had failed counted as durable after a restart | fixed |
| [false-cycle-hides-reports](false-cycle-hides-reports.md) | one mark of a cycle that had not begun made `why` overlook every program | fixed |
| [false-recalls-block-deletes](false-recalls-block-deletes.md) | after a program had lied, no named collection could be deleted | fixed |
| [fence-stalls-shard](fence-stalls-shard.md) | all the message leases of expired programs end in one step | fixed |
| [finish-upgrade-bars-transaction](finish-upgrade-bars-transaction.md) | on crowded nodes, a transaction within the limits could never commit under protocol 10 | fixed |
| [finish-upgrade-fills-heap](finish-upgrade-fills-heap.md) | finishing an upgrade made a working heap refuse allocations | fixed |
| [first-mark-refuses-burst](first-mark-refuses-burst.md) | a burst of writes to different keys conflicts over one mark in the map's header | fixed |
| [first-search-outlasts-transaction](first-search-outlasts-transaction.md) | a first search read the whole map in its transaction | fixed |
| [flock-wrapper-refused](flock-wrapper-refused.md) | a node would not start under a script that locks its data directory | fixed |
| [foreign-stage-is-acknowledged](foreign-stage-is-acknowledged.md) | a commit acknowledged a message if another future's stage that waited for it was given up | fixed |
| [former-stop-strands-object](former-stop-strands-object.md) | an object was out of reach while a shard that it had passed through was down | fixed |
| [full-channel-refuses-at-once](full-channel-refuses-at-once.md) | a send was refused long before its deadline | fixed |
| [full-heap-refuses-removal](full-heap-refuses-removal.md) | a full heap refused to remove an entry with many index keys | fixed |
| [full-node-never-returns](full-node-never-returns.md) | a node whose disk was too small stays out of its groups after the heap has shrunk | fixed |
| [full-tables-moved](full-tables-moved.md) | a node can exit when it is sent many shards whose tables are over its share | fixed |
| [get-shows-other-bytes](get-shows-other-bytes.md) | `get` showed a value's tag and length among its bytes | fixed |
| [hand-over-waits-for-replay](hand-over-waits-for-replay.md) | a leader that was still replaying its log could not hand over | fixed |
| [held-records-fill-heap-again](held-records-fill-heap-again.md) | small records that were not all numbers filled the Java heap | fixed |
| [idle-wait-counted-as-latency](idle-wait-counted-as-latency.md) | the metrics counted a wait for a message as a transaction's time | fixed |
| [index-of-another-component](index-of-another-component.md) | two accessors opened under one index's name | fixed |
| [kept-voter-no-coordinator](kept-voter-no-coordinator.md) | beside a leaving voter, a leader with no coordinator never dropped a dead one | fixed |
| [killed-loader-keeps-locks](killed-loader-keeps-locks.md) | the locks of a killed program lasted for seconds if it had a backlog | fixed |
| [large-transactions-refuse-each-other](large-transactions-refuse-each-other.md) | large transactions that share no object are refused on crowded nodes | **open** |
| [large-value-not-replaced](large-value-not-replaced.md) | a second put of a mutable value of 1.7 MB is over the limit of a request | fixed |
| [large-value-not-updated](large-value-not-updated.md) | update and load could not replace a mutable value of 1.7 MB | fixed |
| [large-watches-rerun-when-idle](large-watches-rerun-when-idle.md) | hundreds of large watches ran their queries again and again, though nothing changed | fixed |
| [long-steps-of-collection](long-steps-of-collection.md) | five steps of collection, and the sum over a loop's shards, had no bound | fixed |
| [decisions-overflow-queue](decisions-overflow-queue.md) | transactions that emptied wide objects made a cycle give up | fixed |
| [last-of-directory-needs-salvage](last-of-directory-needs-salvage.md) | a node that is lost while another is suspended takes a salvage | **open** |
| [last-release-cannot-skip-other-record](last-release-cannot-skip-other-record.md) | a client of the last release could not read a value whose newer component it should have ignored | fixed |
| [late-command-undoes-a-later-one](late-command-undoes-a-later-one.md) | a copy of an operator's command that came late undid the next command | fixed |
| [late-embedded-blames-jar](late-embedded-blames-jar.md) | a test that asked for an embedded cluster too late was told that the jar was missing | fixed |
| [late-hand-over-voids-pledges](late-hand-over-voids-pledges.md) | a failed election leaves two stopped nodes waiting for a dead zone | **open** |
| [late-offload-thread](late-offload-thread.md) | a shortage of threads could end a running node | fixed |
| [late-redeem-loses-object](late-redeem-loses-object.md) | a ticket was spent for a scope that had closed | fixed |
| [latin1-directory-refused](latin1-directory-refused.md) | a node would not start on a directory whose name is not UTF-8 | fixed |
| [leases-end-smaller-nodes](leases-end-smaller-nodes.md) | after a drain, leases and tickets ran nodes out of Java heap | fixed |
| [leaver-not-taken-back](leaver-not-taken-back.md) | a move's source that restarts never votes again | fixed |
| [list-of-backup-unreadable](list-of-backup-unreadable.md) | a transaction could not read a backup's list if its next page was missing | fixed |
| [listener-silences-others](listener-silences-others.md) | a listener bean that threw removed the metric of calls | fixed |
| [live-seed-refused](live-seed-refused.md) | a program was refused once two of its three seeds had been forgotten | fixed |
| [load-outlasts-deadline](load-outlasts-deadline.md) | a load in an outage was refused only after ten deadlines | fixed |
| [log-overruns-its-share](log-overruns-its-share.md) | a log with many groups outgrew its share of a very small disk | fixed |
| [logged-unreadables-fill-channel](logged-unreadables-fill-channel.md) | messages that were set aside kept a channel full | fixed |
| [logged-unreadables-starve-queue](logged-unreadables-starve-queue.md) | unreadable messages came back faster than a consumer got through them | fixed |
| [long-deadline-prolongs-overload](long-deadline-prolongs-overload.md) | with a long deadline, an overload outlasts its cause | **open** |
| [long-held-record-inherits](long-held-record-inherits.md) | a record that was read long before a newer program came is taken for a constructed one | fixed |
| [lookalike-trials-outlast-deadline](lookalike-trials-outlast-deadline.md) | writes of large sets run out of time in a map with a lambda's index | fixed |
| [lookalikes-hide-entry](lookalikes-hide-entry.md) | an older program's search missed an entry whose set it saw fewer elements of | fixed |
| [lookalikes-skip-checks](lookalikes-skip-checks.md) | an index's checks passed over values with lookalikes, so searches missed them | fixed |
| [loser-in-turn-starves](loser-in-turn-starves.md) | a transaction that loses in its turn goes on losing | fixed |
| [lost-middle-page-for-good](lost-middle-page-for-good.md) | the elements of a list's lost middle page can't be overwritten, and a scan throws there | fixed |
| [lost-next-page-stops-batches](lost-next-page-stops-batches.md) | if a salvage loses an empty page past a list's end, transactions that append across it throw `LostException` | fixed |
| [lost-page-stops-list](lost-page-stops-list.md) | after a salvage had lost a list's last page, nothing could be added to it | fixed |
| [made-up-value-fails-put](made-up-value-fails-put.md) | `put` threw a constructor's `AssertionError` for a value that the program never made | fixed |
| [many-blocked-callbacks](many-blocked-callbacks.md) | over 2,048 blocked callbacks hold up the calls that are answered among them | **open** |
| [many-opens-fail-build](many-opens-fail-build.md) | opens fail when many programs build one new index at once | fixed |
| [marks-overwrite-each-other](marks-overwrite-each-other.md) | one commit kept only the last of its marks, so an older program's search missed an entry | fixed |
| [meta-annotation-finds-no-cluster](meta-annotation-finds-no-cluster.md) | `@WithDriftwood` failed on an annotation of the user's own | fixed |
| [mixture-mark-spares-the-ends](mixture-mark-spares-the-ends.md) | an older program's write hides an entry from the one with only doubles | fixed |
| [moved-disk-beside-dead-node](moved-disk-beside-dead-node.md) | a node whose data was moved waits for a node that is dead | fixed |
| [moved-record-inherits](moved-record-inherits.md) | a record that an older program moved took the newer fields of the value that it replaced | fixed |
| [mutable-sibling-spoils-index](mutable-sibling-spoils-index.md) | other records of a sealed interface entered an accessor's index | fixed |
| [narrowing-later-version-admitted](narrowing-later-version-admitted.md) | a later version that narrowed a number was taken for an older one | fixed |
| [nested-key-stops-older-writer](nested-key-stops-older-writer.md) | an index on a nested record that had gained a component failed an older program's puts | fixed |
| [new-handles-cannot-be-hashed](new-handles-cannot-be-hashed.md) | a transaction could not put its new objects in a set | fixed |
| [new-shard-ages-garbage](new-shard-ages-garbage.md) | a shard that opens during an outage makes all objects old again | fixed |
| [newer-constant-stops-removal](newer-constant-stops-removal.md) | an older program could not remove an indexed entry that it could not read | fixed |
| [no-pledge-with-long-election](no-pledge-with-long-election.md) | a stop ended before its pledges were due | fixed |
| [no-rejoin-after-oom-at-linking](no-rejoin-after-oom-at-linking.md) | a client never joined again once a lambda had failed to link | fixed |
| [no-rejoin-after-thread-shortage](no-rejoin-after-thread-shortage.md) | a client that expired while no thread could be started never joined again | fixed |
| [old-restore-reads-no-shards](old-restore-reads-no-shards.md) | the last release "restored" a backup of protocol 10, with no shards | fixed |
| [older-float-declares-second](older-float-declares-second.md) | an older program with a float can't start where a double was declared first | **open** |
| [older-release-declares-second](older-release-declares-second.md) | an older program could not start on a heap where a newer one had declared first | fixed |
| [older-update-hides-entry](older-update-hides-entry.md) | the oldest program's write hid an entry from a version in between | fixed |
| [one-put-async-fills-heap](one-put-async-fills-heap.md) | one putAsync moved every held record into a large table | fixed |
| [only-consumer-out-of-order](only-consumer-out-of-order.md) | after a cancelled receive or lease, messages came out of order | fixed |
| [open-backup-changes](open-backup-changes.md) | an open backup's count of messages changed as it was read | fixed |
| [open-fills-java-heap](open-fills-java-heap.md) | open held too many large values at once | fixed |
| [open-quadratic-in-keys](open-quadratic-in-keys.md) | open read a value once for each of its index keys | fixed |
| [other-field-conflicts](other-field-conflicts.md) | a read of one field conflicts with a transaction's write of another | **open** |
| [other-record-loses-its-tag](other-record-loses-its-tag.md) | an older program's copy turned one record of a sealed interface into another | fixed |
| [outage-passes-its-bound](outage-passes-its-bound.md) | garbage passes its bound in an outage, once the live objects have turned over | **open** |
| [pause-beside-a-stop](pause-beside-a-stop.md) | a graceful stop beside a short pause left shards with no leader | fixed |
| [pauses-keep-dead-program](pauses-keep-dead-program.md) | repeated pauses of the cluster kept a dead program alive | fixed |
| [prepared-pins-stall-shard](prepared-pins-stall-shard.md) | a cycle takes all of a wide prepared image's references in one step | fixed |
| [probe-ends-node-without-threads](probe-ends-node-without-threads.md) | a health check ended a node that could start no thread | fixed |
| [queue-kept-in-outage](queue-kept-in-outage.md) | a linked queue grows without bound during an outage | **open** |
| [queue-outgrows-its-limit](queue-outgrows-its-limit.md) | a program ran out of memory before its queue's limit refused it | fixed |
| [quoted-seeds-dropped](quoted-seeds-dropped.md) | if quoted seeds are separated by semicolons, all but the first are silently dropped | fixed |
| [range-bound-widens](range-bound-widens.md) | a second upper bound widened a range | fixed |
| [read-records-fill-java-heap](read-records-fill-java-heap.md) | remembering the records that were read doubled a program's memory | fixed |
| [rebuild-stuck-beside-enough-room](rebuild-stuck-beside-enough-room.md) | a refused replica was not moved to a node that had just enough disk | fixed |
| [rebuild-stuck-on-full-node](rebuild-stuck-on-full-node.md) | a replica is never rebuilt if the chosen node's disk is full, though another has room | fixed |
| [receive-past-deadline](receive-past-deadline.md) | receives ended 50 ms late | fixed |
| [received-record-wipes-newer-fields](received-record-wipes-newer-fields.md) | an older program's message, stored over a value, wiped that value's newer fields | fixed |
| [record-cannot-become-sealed](record-cannot-become-sealed.md) | a nested record could not be made one of a sealed interface's | fixed |
| [refused-receive-is-acknowledged](refused-receive-is-acknowledged.md) | a commit acknowledged a message whose typed receive had thrown | fixed |
| [rekeyed-float-loses-digits](rekeyed-float-loses-digits.md) | an older program rounded a number by moving it to another key | fixed |
| [removed-entry-still-found](removed-entry-still-found.md) | a search returned an entry of an empty map | fixed |
| [repair-fills-a-healthy-node](repair-fills-a-healthy-node.md) | a repair filled the disk of the node that it was sent to | fixed |
| [repaired-index-still-searched](repaired-index-still-searched.md) | a program went on searching a damaged index after it had been dropped | fixed |
| [repeated-migrate-skips-proof](repeated-migrate-skips-proof.md) | a second `migrate` succeeded before the copy had its id | fixed |
| [replica-that-fits-not-loaded](replica-that-fits-not-loaded.md) | a node with several loops and a little less memory waits 30 s to load a replica that fits | fixed |
| [report-pauses-program](report-pauses-program.md) | a report of millions of handles makes enough garbage to pause the program's JVM | fixed |
| [requeue-reorders-only-consumer](requeue-reorders-only-consumer.md) | a consumer that stopped at an unreadable message left the queue out of order | fixed |
| [reserve-lost-to-other-writer](reserve-lost-to-other-writer.md) | nodes give their reserve of disk away to other software, and then take no write | **open** |
| [restart-ages-outage-garbage](restart-ages-outage-garbage.md) | a new coordinator keeps all that was allocated earlier in an outage | fixed |
| [restart-as-a-move-ends](restart-as-a-move-ends.md) | a graceful restart in a move's last step leaves its shard waiting for a dead zone | fixed |
| [restart-beside-cut-link](restart-beside-cut-link.md) | a restart beside a cut link leaves every group without a leader | fixed |
| [restart-clears-expiry-alarm](restart-clears-expiry-alarm.md) | a restart made `status --check` pass on a certificate that was about to expire | fixed |
| [restart-in-a-move-beside-zone](restart-in-a-move-beside-zone.md) | a new voter's restart leaves its shard waiting for a dead zone | **open** |
| [restore-on-mixed-sizes](restore-on-mixed-sizes.md) | a cluster restored on to nodes of different sizes never lets a program in | **open** |
| [restore-repeats-busy-ids](restore-repeats-busy-ids.md) | a restored cluster could still repeat an id that was given out after its backup | fixed |
| [restore-repeats-ids](restore-repeats-ids.md) | a restored cluster gave new objects the ids of those made after the backup | fixed |
| [retired-component-dropped](retired-component-dropped.md) | setting a list took a retired component from its unchanged elements | fixed |
| [reused-key-array](reused-key-array.md) | a key was encoded after its call had returned | fixed |
| [rounded-keys-stop-open](rounded-keys-stop-open.md) | a program whose floats gave an entry other keys could not open the map | fixed |
| [rounded-value-fails-write](rounded-value-fails-write.md) | with a widened `float` and a lambda's index, a constructor that checks a range can fail a valid `put` or `remove` | fixed |
| [safe-to-stop-after-restart](safe-to-stop-after-restart.md) | safe-to-stop forgot a cut link when a follower restarted | fixed |
| [safe-to-stop-beside-cut-link](safe-to-stop-beside-cut-link.md) | safe-to-stop passed for a leader whose followers could not hear each other | fixed |
| [salvage-drops-third-copy](salvage-drops-third-copy.md) | a salvage during a move deleted a sound copy before it was replaced | fixed |
| [salvage-forgets-index](salvage-forgets-index.md) | a map can't be written to after a salvage has undone the adding of an index | fixed |
| [salvage-loses-migrated](salvage-loses-migrated.md) | a salvage lost an object with its birthplace, though its copy had survived | fixed |
| [salvage-loses-unproven-migrant](salvage-loses-unproven-migrant.md) | a salvage can still lose a migrated object with its birthplace | **open** |
| [salvage-overlooks-unnamed-index](salvage-overlooks-unnamed-index.md) | a salvage's report overlooks the damaged index of a map with no name | fixed |
| [salvaged-list-grows](salvaged-list-grows.md) | after a salvage, a list's `size` can be larger than it ever was | fixed |
| [searches-refused-beside-dead-shard](searches-refused-beside-dead-shard.md) | a map that was opened in an outage answered no search | fixed |
| [second-plan-splits-cluster](second-plan-splits-cluster.md) | apply succeeded on a directory that had another plan | fixed |
| [second-salvage-loses-slot-sharer](second-salvage-loses-slot-sharer.md) | of two live ids in one slot, a second salvage kept only the later | fixed |
| [second-salvage-loses-written-migrant](second-salvage-loses-written-migrant.md) | an object that had survived one salvage in mid-move was lost by the next | fixed |
| [seen-message-refuses-commit](seen-message-refuses-commit.md) | a transaction that hands `receiveAsync` to another future, and uses only `isPresent()` or `attempt()`, fails, and the message goes back | fixed |
| [setting-decides-replicated-state](setting-decides-replicated-state.md) | members could differ by a setting, or by an error's words | fixed |
| [shared-slot-keeps-garbage](shared-slot-keeps-garbage.md) | two objects that a salvage has left in one slot keep each other alive | **open** |
| [short-blocks-escape-watchdog](short-blocks-escape-watchdog.md) | callbacks of 250 ms made other calls miss their deadlines | fixed |
| [shrunk-cluster-runs-out-of-heap](shrunk-cluster-runs-out-of-heap.md) | after a drain, leases and prepared transactions ran nodes out of Java heap | fixed |
| [silences-add-up-over-a-pause](silences-add-up-over-a-pause.md) | a program's silences on either side of a pause of the directory added up | fixed |
| [silences-add-up](silences-add-up.md) | a program's silences on either side of an outage of the directory added up | fixed |
| [skewed-stop-needs-salvage](skewed-stop-needs-salvage.md) | nodes that were stopped in turn needed a salvage, with two whole disks of three | fixed |
| [slow-disk-stays-damaged](slow-disk-stays-damaged.md) | damage is not mended in time on a disk that is far behind its load | no longer shown |
| [slow-election-after-stop](slow-election-after-stop.md) | a rolling restart on crowded cores failed calls | fixed |
| [slow-load-no-longer-halved](slow-load-no-longer-halved.md) | a load over a slow link failed where it used to go on in smaller chunks | fixed |
| [slow-operator-starved](slow-operator-starved.md) | listing the roots made a farther operator's commands fail | fixed |
| [slow-taken-for-overload](slow-taken-for-overload.md) | calls are refused as an overload when a network or a disk has only become slow | fixed |
| [small-queue-stops-cycles](small-queue-stops-cycles.md) | cycles keep being given up if the barrier's queue is tiny | **open** |
| [small-shard-fills-a-node](small-shard-fills-a-node.md) | a shard that is sent as entries can fill a node that is nearly out of disk | fixed |
| [sound-links-called-down](sound-links-called-down.md) | relay groups fell apart in a large cluster, and `status` called sound links down | fixed |
| [sparse-words-not-counted](sparse-words-not-counted.md) | scattered small objects took memory that no limit counted | fixed |
| [sponsor-restarts](sponsor-restarts.md) | two graceful restarts beside a dead zone left the directory with no leader | fixed |
| [staggered-stop-refused](staggered-stop-refused.md) | `convert` refuses sound old data whose nodes were stopped seconds apart | accepted |
| [stale-read-throws-bad-argument](stale-read-throws-bad-argument.md) | a transaction threw an error that no serial order gives | fixed |
| [stall-taken-for-overload](stall-taken-for-overload.md) | calls were refused just as a stall of half a second ended | fixed |
| [stalled-loop-gathers-messages](stalled-loop-gathers-messages.md) | what waited for a stalled loop had no bound | fixed |
| [starved-by-hasty-writes](starved-by-hasty-writes.md) | a stream of plain writes with a deadline of under a second can starve a transaction | **open** |
| [starved-by-plain-writes](starved-by-plain-writes.md) | a stream of plain writes made a transaction lose every attempt | fixed |
| [status-overfull-in-restore](status-overfull-in-restore.md) | status called nearly empty nodes overfull during a restore | fixed |
| [stayed-and-vouched](stayed-and-vouched.md) | a member could count as having stayed in one recovery, and be vouched for in another | fixed |
| [stop-beside-two-silences](stop-beside-two-silences.md) | a node that stops while both partners are silent may count on the wrong one | **open** |
| [stop-beside-zone-and-long-pause](stop-beside-zone-and-long-pause.md) | a restart beside a dead zone and a long pause leaves shards waiting for the zone | fixed |
| [stop-beside-zone-and-pause](stop-beside-zone-and-pause.md) | a restart beside a dead zone and a short pause left shards waiting for the zone | fixed |
| [stop-cleared-by-last-report](stop-cleared-by-last-report.md) | a stop was cleared by the last report of a node that had just died | fixed |
| [stray-file-written-over](stray-file-written-over.md) | another program's file in a data directory was written over | fixed |
| [stray-seed-behind-a-name](stray-seed-behind-a-name.md) | a stray seed could still win if its cluster could be the one that the seeds name | fixed |
| [stray-seed-takes-writes](stray-seed-takes-writes.md) | a program joined another cluster, which confirmed its writes | fixed |
| [stuck-moves-block-others](stuck-moves-block-others.md) | moves that waited for a dead shard blocked migrations between healthy ones | fixed |
| [suspended-leaver-not-taken-back](suspended-leaver-not-taken-back.md) | a move's source that was away past `grace` never votes again | fixed |
| [synchronized-body-hangs](synchronized-body-hangs.md) | a read inside `synchronized (tx)` never ended | fixed |
| [taken-after-failed-commit-loses-message](taken-after-failed-commit-loses-message.md) | an unreadable message was lost if it was taken after its commit had failed | fixed |
| [taken-after-scope-loses-message](taken-after-scope-loses-message.md) | an unreadable message was lost if it was taken after its scope had closed | fixed |
| [taken-after-throw-takes-nothing](taken-after-throw-takes-nothing.md) | `taken()` returned a message that was back in its channel | fixed |
| [third-host-not-used](third-host-not-used.md) | a shard kept two members on one host, though a third host could hold one | fixed |
| [third-zone-drops-voter](third-zone-drops-voter.md) | a move that spreads a shard leaves it two voters for the whole copy | fixed |
| [tickets-stop-large-transactions](tickets-stop-large-transactions.md) | one program's tickets and leases kept out a large transaction | fixed |
| [timed-out-sends-outgrow-heap](timed-out-sends-outgrow-heap.md) | sends that their callers had timed out filled the Java heap | fixed |
| [timed-out-stage-is-acknowledged](timed-out-stage-is-acknowledged.md) | a commit acknowledged a message whose stage had timed out before it ran | fixed |
| [timeout-on-receive-fails-commit](timeout-on-receive-fails-commit.md) | a timeout on a receive made its transaction fail every time | fixed |
| [tiny-memory-accepted](tiny-memory-accepted.md) | a node started with 6 bytes of memory | fixed |
| [transaction-hangs-after-brief-oom](transaction-hangs-after-brief-oom.md) | a blocking call can hang after the Java heap was full for a moment | fixed |
| [two-backups-one-folder](two-backups-one-folder.md) | a second backup deleted the files of one that had been reported as made | fixed |
| [two-drains-at-once](two-drains-at-once.md) | two drains were both accepted where only one could finish | fixed |
| [two-moves-one-host](two-moves-one-host.md) | a move and a repair at once put two of a shard's three voters on one host | fixed |
| [two-moves-one-zone](two-moves-one-zone.md) | a leaving voter that was kept gave its zone a majority for a whole repair | fixed |
| [two-sponsors](two-sponsors.md) | one snapshot went on with two sponsors, and a confirmed write was lost | fixed |
| [two-stops-beside-zone](two-stops-beside-zone.md) | stopping both other nodes of a shard beside a dead zone leaves it waiting for the zone | fixed |
| [two-stops-converted](two-stops-converted.md) | directories of two stops of format 2 or 3 are converted together | **open** |
| [two-widened-floats-hide-entry](two-widened-floats-hide-entry.md) | a version that had widened only some floats missed an entry | fixed |
| [uncounted-calls-outgrow-heap](uncounted-calls-outgrow-heap.md) | a map's puts, and small writes, filled the Java heap while they waited | fixed |
| [undo-after-interrupted-rm](undo-after-interrupted-rm.md) | `convert undo` takes partly deleted old files for whole ones once their inventory is gone | fixed |
| [undo-splits-cluster](undo-splits-cluster.md) | undo took some directories back, and left the rest | fixed |
| [undo-takes-partial-files](undo-takes-partial-files.md) | `convert undo` took partly deleted old files for whole ones | fixed |
| [unreachable-write-unknown](unreachable-write-unknown.md) | a write that begins just after a cut is unknown, and not refused | **open** |
| [unreadable-message-is-dropped](unreadable-message-is-dropped.md) | `scope.receive` acknowledged a message that it could not return | fixed |
| [unreadable-message-loses-its-place](unreadable-message-loses-its-place.md) | a message whose lease had ended was moved behind later ones | fixed |
| [unreadables-hold-up-slow-consumer](unreadables-hold-up-slow-consumer.md) | unreadable messages that nobody took kept a consumer from the rest | fixed |
| [unreadables-use-up-leases](unreadables-use-up-leases.md) | unreadable messages of one channel stopped receives from another | fixed |
| [upgraded-node-outgrows-container](upgraded-node-outgrows-container.md) | under protocol 9 an ordinary node's Java heap could outgrow its plan | fixed |
| [waiting-commits-outgrow-heap](waiting-commits-outgrow-heap.md) | commits that create or send filled the Java heap while they waited | fixed |
| [wide-prepare-stops-local-collection](wide-prepare-stops-local-collection.md) | wide prepared images stopped a shard's local collection | fixed |
| [wide-writes-wait](wide-writes-wait.md) | writes that cut very many references wait for the collector | fixed |
| [widened-float-in-nested-key](widened-float-in-nested-key.md) | a program that widens a float inside an index's key cannot declare that index | fixed |
| [widened-float-splits-index](widened-float-splits-index.md) | one lambda gave two programs different keys once a float had been widened | fixed |
| [widened-index-stops-writes](widened-index-stops-writes.md) | a program that had widened an indexed number could not write | fixed |
| [withdrawn-certificate-late-hello](withdrawn-certificate-late-hello.md) | a withdrawn certificate still admitted a peer that had set up TLS before | fixed |
| [without-cannot-resume](without-cannot-resume.md) | a conversion that left a directory out could not be repeated or undone | fixed |
| [without-trusts-a-copy](without-trusts-a-copy.md) | convert counted an old copy as a whole voter | fixed |
| [write-held-after-clear](write-held-after-clear.md) | the collector holds up a write of one long after a burst of removed references | fixed |
| [write-lands-after-failed-loop-and-close](write-lands-after-failed-loop-and-close.md) | a write of a failed loop could land after `close` had returned | fixed |
| [written-float-gets-others-digits](written-float-gets-others-digits.md) | a number that an older program wrote was given another key's digits | fixed |
| [zone-dies-during-restart](zone-dies-during-restart.md) | a node that dies while another is restarting leaves their groups waiting for it | **open** |
| [zoneless-node-gets-no-share](zoneless-node-gets-no-share.md) | a node with no zone relieves nobody in a zoned cluster on one host | fixed |
| [zoneless-node-shares-host](zoneless-node-shares-host.md) | a missing `rack` or `zone` put two replicas of every group on one host | fixed |

## Found in the release at d0293a16, and since

| id | what went wrong | |
|---|---|---|
| [kotlin-cannot-name-a-field](kotlin-cannot-name-a-field.md) | `Field.of(Account::balance)` threw in Kotlin | fixed |
| [wait-for-shard-earns-rest](wait-for-shard-earns-rest.md) | after a cycle had waited out an outage, an idle heap kept its garbage for minutes | fixed |
| [lazy-follower-stays-behind](lazy-follower-stays-behind.md) | a follower that read its log from the disk applied it too slowly ever to catch up | fixed |
| [new-zone-rules-stop-compare](new-zone-rules-stop-compare.md) | `compareAndSet` never matched a `ZonedDateTime` that a JDK with other zone rules had stored | fixed |
| [published-port-names-no-address](published-port-names-no-address.md) | behind a published port, a refusal did not say which address was out of reach | fixed |
| [sealed-enum-fails-late](sealed-enum-fails-late.md) | `declare` accepted a sealed interface that permits an enum, whose first write then threw | fixed |
| [shared-authority-admits-services](shared-authority-admits-services.md) | any certificate that the authority had signed made a node | fixed |
| [legacy-index-in-a-backup](legacy-index-in-a-backup.md) | an open backup can't be searched by an index that was waiting to be replaced | fixed |
| [optional-index-stops-old-writers](optional-index-stops-old-writers.md) | during an upgrade, an index on an `Optional` stopped the last release's programs | fixed |
| [repeated-entry-seems-unsynced](repeated-entry-seems-unsynced.md) | an entry that was repeated before its sync counted as durable only with its second copy | fixed |
| [full-channel-blames-the-loop](full-channel-blames-the-loop.md) | failures beside a full channel were reported as an overload | fixed |
| [replaced-machine-goes-on](replaced-machine-goes-on.md) | a follower went on applying entries to a state that a copy had replaced | fixed |
| [unasked-shard-hangs-the-mark](unasked-shard-hangs-the-mark.md) | a shard gave a cycle up while only the others were polled, and no cycle ever ended | fixed |
| [full-link-deposes-coordinator](full-link-deposes-coordinator.md) | a flood of reads from many programs over a narrow link could cost the directory an election | fixed |
| [lost-zone-keeps-directory-voter](lost-zone-keeps-directory-voter.md) | the directory kept a dead voter for good | fixed |
| [dead-voter-has-no-spare](dead-voter-has-no-spare.md) | the directory keeps a dead voter if its only spare would give one zone a majority | fixed |
| [slow-replay](slow-replay.md) | a node that reads its log no faster than it grows never catches up, and may be handed a lead | fixed |
| [long-dead-node-counts-for-its-zone](long-dead-node-counts-for-its-zone.md) | the directory stays a voter short when a zone has lost its nodes one by one | fixed |
| [view-hangs-up-on-hints](view-hangs-up-on-hints.md) | a view server that had been slow closed its reader's connection | fixed |
| [view-disk-stays-small](view-disk-stays-small.md) | a view server that restarted on a nearly full disk had little room for good | fixed |
| [checkpoint-writes-under-a-scan](checkpoint-writes-under-a-scan.md) | the second thread could take a blank's old bytes for an object | fixed |
| [peek-waits-at-a-lost-blank](peek-waits-at-a-lost-blank.md) | a transaction that peeked at a field could wait until its deadline on a healthy cluster | fixed |
| [python-bytes-become-text](python-bytes-become-text.md) | bytes for a `String` were stored as their Base64 | fixed |
| [followers-keep-their-line](followers-keep-their-line.md) | a program that kept one object busy filled its own Java heap | fixed |
| [stale-name-takes-no-detour](stale-name-takes-no-detour.md) | a rolling restart failed calls while a program's DNS led to the wrong node | fixed |
| [indexed-putall-outlasts-deadline](indexed-putall-outlasts-deadline.md) | a `putAll` with a deadline of 3 s took 4.3 | fixed |
| [load-gives-up-at-once](load-gives-up-at-once.md) | a `load` failed of an overload that it had made itself | fixed |
| [status-advises-too-soon](status-advises-too-soon.md) | for a moment, `status` names `recover --gone` for a shard that is serving | fixed |

## Found in the release at 6d3f2db9, and since

| id | what went wrong | |
|---|---|---|
| [calls-end-a-tick-late](calls-end-a-tick-late.md) | a call that has no answer ends up to 10 ms after its deadline | fixed |
| [checked-import-fails](checked-import-fails.md) | `import --check` passed a file that the import then stopped in | fixed |
| [deleted-map-stays-while-open](deleted-map-stays-while-open.md) | a deleted map stays for as long as any program has it open and does not call it | fixed |
| [derived-index-fails-on-old-backup](derived-index-fails-on-old-backup.md) | a search by a derived index in a backup of 0.1.0 threw `NullPointerException` | fixed |
| [expect-fails-on-loop-after-rejoin](expect-fails-on-loop-after-rejoin.md) | after an expiry, `map.expect` on the client's loop threw for ever | fixed |
| [hello-forges-log-lines](hello-forges-log-lines.md) | a program could write lines of its own in a node's log, and a root's name could drive a terminal | fixed |
| [large-garbage-fills-heap](large-garbage-fills-heap.md) | the collector stayed idle while large garbage filled a heap that was 29% live | fixed |
| [large-write-deposes-leaders](large-write-deposes-leaders.md) | on a narrow link, one large write causes elections in every group of its node | fixed |
| [lost-reference-keeps-garbage](lost-reference-keeps-garbage.md) | after a salvage, a reference to a lost object kept whatever had its slot | fixed |
| [new-object-cannot-be-index-key](new-object-cannot-be-index-key.md) | a transaction could not make an object and index a value by it | fixed |
| [own-append-is-not-seen](own-append-is-not-seen.md) | a transaction did not see its own append, and its exception reached the caller | fixed |
| [put-after-rejoin-escapes-commit](put-after-rejoin-escapes-commit.md) | after a rejoin, a body that had not waited for its put committed the rest | fixed |
| [queued-sends-pass-their-deadline](queued-sends-pass-their-deadline.md) | a send with a deadline of 10 ms took 50 | fixed |
| [read-ahead-starves-slow-body](read-ahead-starves-slow-body.md) | after one loss, a body that thinks before it reads never committed | fixed |
| [refused-connect-leaves-immortal-program](refused-connect-leaves-immortal-program.md) | a connect that was refused can leave a program in the cluster | fixed |
| [restart-beside-a-death](restart-beside-a-death.md) | a process that crashes beside a dead node leaves their shards waiting for an operator | **open** |
| [restored-key-leaves-derived-index](restored-key-leaves-derived-index.md) | a search by a derived key missed a restored entry, and a view's | fixed |
| [size-in-a-views-scope](size-in-a-views-scope.md) | a live map's `size` took a view's scope, and gave the live size | fixed |
| [slow-leader-refuses-calls](slow-leader-refuses-calls.md) | a leader that turns slow, but is not starved, keeps the lead while calls fail | **open** |
| [slow-link-expires-program](slow-link-expires-program.md) | no connection can be made over a round trip of a second | fixed |
| [transaction-keeps-all-it-read](transaction-keeps-all-it-read.md) | a transaction that read more than the Java heap holds ended its program | fixed |
| [two-of-three-come-back](two-of-three-come-back.md) | after all three replicas have crashed, two of them wait for the third | **open** |
| [watch-keeps-what-it-first-read](watch-keeps-what-it-first-read.md) | a watch whose value stayed equal kept all that had passed through a queue | fixed |
| [watch-of-peek-never-wakes](watch-of-peek-never-wakes.md) | a watch whose query peeked never gave the new value | fixed |
| [changes-reports-equal-values](changes-reports-equal-values.md) | `changes` visited keys whose values were equal | fixed |
| [export-since-runs-out-of-memory](export-since-runs-out-of-memory.md) | `export --since` kept a digest of every line | fixed |
| [full-of-objects-all-is-well](full-of-objects-all-is-well.md) | a shard with no free slot refused every allocation, and `status` said that all was well | fixed |
| [large-shard-is-never-repaired](large-shard-is-never-repaired.md) | a shard kept two copies because no one node had room for it | fixed |
| [repair-fills-one-node](repair-fills-one-node.md) | one death filled a node, and allocations failed in a cluster that was half full | fixed |
| [repair-puts-majority-on-one-host](repair-puts-majority-on-one-host.md) | a repair put two replicas on one host, whose loss then lost confirmed writes | fixed |
| [peek-expires-during-receive](peek-expires-during-receive.md) | a peek that was taken before a long receive was refused afterwards | fixed |
| [expect-lets-older-program-undo-a-write](expect-lets-older-program-undo-a-write.md) | `expect` passed though a newer program had written | fixed |
| [import-invents-coded-value](import-invents-coded-value.md) | an export that was imported unchanged could not be read | fixed |
| [import-keeps-repeated-map-key](import-keeps-repeated-map-key.md) | an index found a value that Java could not see | fixed |
| [import-stores-unreadable-integer](import-stores-unreadable-integer.md) | a few bytes stood for megabytes | fixed |
| [partial-write-changes-record](partial-write-changes-record.md) | a write of one component changed the record, and dropped the rest | fixed |
| [refused-by-dropped-index](refused-by-dropped-index.md) | an index that had been dropped went on refusing a long key | fixed |
| [repeated-map-key-spoils-export](repeated-map-key-spoils-export.md) | `import` refused what `scan` had printed | fixed |
| [retired-component-blocks-python](retired-component-blocks-python.md) | Python was refused a change that Java could make | fixed |
| [widened-makes-other-field-unreadable](widened-makes-other-field-unreadable.md) | one option lifted the limit of every number | fixed |
| [attach-gives-migrant-second-id](attach-gives-migrant-second-id.md) | `held` and `attach` could give a migrated object a second id | fixed |
| [backup-starts-again-from-nothing](backup-starts-again-from-nothing.md) | one node's restart made a backup copy every shard again | fixed |
| [budget-lets-two-zones-go](budget-lets-two-zones-go.md) | the chart's default budget let two zones be evicted together | fixed |
| [changes-misses-repeated-element](changes-misses-repeated-element.md) | a set of one array was taken for a set of two | fixed |
| [chart-backup-goes-to-emptydir](chart-backup-goes-to-emptydir.md) | a backup through the chart's admin pod went with that pod | fixed |
| [chart-cannot-grow-after-shrinking](chart-cannot-grow-after-shrinking.md) | Helm 4 refused to grow a cluster that had been shrunk by the manual | fixed |
| [chart-prints-million-as-float](chart-prints-million-as-float.md) | the chart gave a node `1e+06` | fixed |
| [chart-shrinks-unchecked-when-rendered](chart-shrinks-unchecked-when-rendered.md) | the chart's check against shrinking does nothing under `helm template` | fixed |
| [drop-is-not-durable](drop-is-not-durable.md) | `views drop` answered before the view's files had gone | fixed |
| [freed-memory-stays-resident](freed-memory-stays-resident.md) | deleted objects of just over 8 KiB kept half their memory | fixed |
| [held-lists-index-node-for-map](held-lists-index-node-for-map.md) | `held` listed some whole maps by a node of their index | fixed |
| [import-refuses-own-export](import-refuses-own-export.md) | an import stopped at a sound line, once it had met some 15,000 regular keys | fixed |
| [kept-view-deleted-on-io-error](kept-view-deleted-on-io-error.md) | one I/O error made the view server delete a kept view | fixed |
| [late-link-makes-mark-crawl](late-link-makes-mark-crawl.md) | a chain that is linked after its 64th field got no shortcuts | fixed |
| [latest-view-ends-in-an-outage](latest-view-ends-in-an-outage.md) | the latest view ended at `--keep`, though no later one could be taken | fixed |
| [logout-removes-anchors](logout-removes-anchors.md) | anchors that were deleted under a running node were not written again | fixed |
| [long-exponent-skips-the-bad-line-rule](long-exponent-skips-the-bad-line-rule.md) | one long exponent ended the gateway, and made an import lose its place | fixed |
| [odd-dict-key-ends-gateway](odd-dict-key-ends-gateway.md) | half a surrogate pair in a dict's key ended the gateway, for every thread | fixed |
| [old-export-imports-as-other-record](old-export-imports-as-other-record.md) | an unchanged export was imported as another record | fixed |
| [other-user-turns-anchors-off](other-user-turns-anchors-off.md) | another local user could leave a node with no anchors | fixed |
| [python-bad-dict-key-ends-gateway](python-bad-dict-key-ends-gateway.md) | one bad key ended the gateway | fixed |
| [python-call-in-signal-handler-hangs](python-call-in-signal-handler-hangs.md) | a signal's handler that used the heap waited for ever | fixed |
| [python-decimal-context-rounds-duration](python-decimal-context-rounds-duration.md) | a duration was rounded as it was read, and written back so | fixed |
| [python-fails-on-earlier-view](python-fails-on-earlier-view.md) | Python could not read a view from before a deploy | fixed |
| [python-fails-under-gevent](python-fails-under-gevent.md) | under gevent, `connect` said that the gateway had ended | fixed |
| [python-forward-drops-components](python-forward-drops-components.md) | a record that Python forwarded or moved lost what its dataclass lacked | fixed |
| [python-get-all-merges-keys](python-get-all-merges-keys.md) | `get_all` gave two keys in one microsecond as one | fixed |
| [python-interrupt-loses-message](python-interrupt-loses-message.md) | half of the interrupted receives lost their message | fixed |
| [python-key-class-swaps-parts](python-key-class-swaps-parts.md) | a dataclass as a key read, overwrote and removed another key | fixed |
| [python-killed-gateway-write-lands-late](python-killed-gateway-write-lands-late.md) | a killed gateway's write landed after a new scope had missed it | fixed |
| [python-nan-becomes-text](python-nan-becomes-text.md) | a missing string from pandas was stored as "NaN" | fixed |
| [python-other-record-drops-newer-data](python-other-record-drops-newer-data.md) | Python replaced one record of a sealed interface with another, and what its class lacked was gone | fixed |
| [python-put-undoes-newer-write](python-put-undoes-newer-write.md) | an instance that Python had read erased what its class lacked | fixed |
| [python-receive-returns-message-twice](python-receive-returns-message-twice.md) | a pause of five seconds made `scope.receive` return a message twice | fixed |
| [python-refused-for-what-it-carries](python-refused-for-what-it-carries.md) | Python's write was refused for a component that its class lacked | fixed |
| [python-resets-uninitialised-field](python-resets-uninitialised-field.md) | reading and putting back erased a field with `init=False` | fixed |
| [python-scan-ends-short-after-refusal](python-scan-ends-short-after-refusal.md) | a scan that had been refused then seemed to have ended | fixed |
| [python-second-gateway-joins-another-cluster](python-second-gateway-joins-another-cluster.md) | a later gateway could join another cluster | fixed |
| [python-str-enum-is-another-string](python-str-enum-is-another-string.md) | a `StrEnum` was stored by its name, and so was another key | fixed |
| [python-unreadable-message-blocks-channel](python-unreadable-message-blocks-channel.md) | one unreadable message kept a Python worker from all behind it | fixed |
| [python-unreadable-message-is-lost](python-unreadable-message-is-lost.md) | a commit acknowledged a message that Python could not decode | fixed |
| [python-whole-float-gains-digits](python-whole-float-gains-digits.md) | `2.0**62` was stored in a `long` as another number | fixed |
| [reconnecting-reader-loses-view](reconnecting-reader-loses-view.md) | a break of a second lost a reader its view | fixed |
| [returning-nodes-confirm-during-founding](returning-nodes-confirm-during-founding.md) | nodes that a salvage had left out confirmed writes until the new cluster had opened | fixed |
| [running-python-misses-widening](running-python-misses-widening.md) | a tool that ran through a widening dropped entries | fixed |
| [salvage-on-protocol-10-changes-ids](salvage-on-protocol-10-changes-ids.md) | a salvage on protocol 10 changed every object's id | fixed |
| [salvage-rerun-ignores-without](salvage-rerun-ignores-without.md) | a salvage that lost a node as the rest switched waited for ever | fixed |
| [second-thread-shows-old-credentials](second-thread-shows-old-credentials.md) | while one thread reloaded credentials, the others dialled with the old | fixed |
| [small-reads-pass-view-cache](small-reads-pass-view-cache.md) | one batch could load a whole shard past `--cache` | fixed |
| [stale-width-note-rounds-digits](stale-width-note-rounds-digits.md) | after an upgrade, tools rounded a widened number | fixed |
| [stuck-group-shields-former-disk](stuck-group-shields-former-disk.md) | while one group was stuck, a swapped-out disk passed for current in all the others | fixed |
| [unclaimed-replies-fill-view-server](unclaimed-replies-fill-view-server.md) | a client could fill a view server with replies that it never claimed | fixed |
| [view-finds-later-object](view-finds-later-object.md) | a view found objects that were made after it | fixed |
| [view-server-keeps-withdrawn-token](view-server-keeps-withdrawn-token.md) | a view server that could not use its new credentials went on admitting a withdrawn token | fixed |
| [views-of-another-cluster](views-of-another-cluster.md) | a command or a program took another cluster's view for its own | fixed |
| [views-starve-backup](views-starve-backup.md) | views that followed each other kept a backup out | fixed |
| [kept-cut-fills-disk](kept-cut-fills-disk.md) | a slow backup of one large shard filled its source's disk | fixed |
| [held-needs-memory-for-each-object](held-needs-memory-for-each-object.md) | `held` and `why` needed a Java heap that grew with the cluster's | fixed |
| [cold-hand-back](cold-hand-back.md) | near the peak rate, calls can fail as a restarted node takes its shard back | fixed, but it is still slow |
| [new-leader-counts-unheard-voters](new-leader-counts-unheard-voters.md) | a new leader made a change that it could not commit | fixed |
| [restart-hands-back-unreplayed-shards](restart-hands-back-unreplayed-shards.md) | quiet shards went back to a node that had yet to read them | fixed |
| [restart-rereads-log-for-each-shard](restart-rereads-log-for-each-shard.md) | a restart read the log once for each shard | fixed |
| [restarted-node-stalls-its-shard](restarted-node-stalls-its-shard.md) | a restarted node was handed a shard that it could not serve | fixed |
| [restore-of-many-shards-never-opens](restore-of-many-shards-never-opens.md) | a node with hundreds of members spent its turns on its own health | fixed |
| [safe-to-stop-beside-hung-disk](safe-to-stop-beside-hung-disk.md) | `safe-to-stop` counted on a voter whose disk had hung | fixed |
| [snapshot-before-start-is-recorded](snapshot-before-start-is-recorded.md) | a snapshot from a start's first moments can pass for current | fixed |
| [reader-loses-view-in-restart-with-break](reader-loses-view-in-restart-with-break.md) | a reader had two seconds to come back after a view server's restart | fixed |
| [salvage-rerun-ignores-added-node](salvage-rerun-ignores-added-node.md) | a salvage that was run again ignored an empty node with the old cluster's settings | fixed |
| [view-server-follows-salvage](view-server-follows-salvage.md) | a view server that ran through a salvage gave the new cluster's views for the old one's | fixed |
| [python-twin-element-loses-newer-data](python-twin-element-loses-newer-data.md) | one changed element accounted for every other with the same newer data | fixed |
| [python-nested-undoes-clearing](python-nested-undoes-clearing.md) | a nested instance that Python had read undid a change to false or zero | fixed |
| [java-read-record-undoes-newer-write](java-read-record-undoes-newer-write.md) | a record that an older Java program has read overwrites a component that it lacks | fixed |
| [repeated-commands-keep-founding-shut](repeated-commands-keep-founding-shut.md) | a salvaged cluster did not open while an operator's commands kept coming | fixed |
| [plain-putall-fights-itself](plain-putall-fights-itself.md) | one `putAll` of new keys was refused as an overload | fixed |
| [deep-json-fills-stack](deep-json-fills-stack.md) | a value of 900 levels could overflow the stack, in place of being refused | fixed |
| [stale-record-passes-for-a-move](stale-record-passes-for-a-move.md) | a record that an older program stores somewhere else could still undo a newer write | fixed |
| [starved-leader-refuses-calls](starved-leader-refuses-calls.md) | a leader whose machine turns too slow keeps the lead while calls fail | fixed |
| [followers-fall-behind](followers-fall-behind.md) | under a steady load both followers fell ever further behind, so a failover took many seconds | fixed |
| [python-list-edit-is-cubic](python-list-edit-is-cubic.md) | Python could not store a list of some hundreds of records after changing each | fixed |
| [python-stale-list-undoes-moved-flag](python-stale-list-undoes-moved-flag.md) | a stale list moved newer data back from one element to another | fixed |
| [half-swap-stored-after-caught-failure](half-swap-stored-after-caught-failure.md) | a put that had failed counted as half of a swap | fixed |
| [stale-record-undoes-widened-digits](stale-record-undoes-widened-digits.md) | a stale record brought back the old digits of a widened number | fixed |
| [stale-list-restores-cleared-null](stale-list-restores-cleared-null.md) | a stale element brought back what had been set to null | fixed |
| [swap-refused-for-its-lists](swap-refused-for-its-lists.md) | two records could not change places if their lists had newer components | fixed |
| [undo-refused-as-stale](undo-refused-as-stale.md) | some of an older program's undos were refused, which 0.2.0 stored | fixed; what its manual refuses is refused |
| [cancelled-task-drops-message](cancelled-task-drops-message.md) | a cancelled `asyncio` task drops the message that its thread goes on to receive | **open** |
| [terminated-gateway-says-closed](terminated-gateway-says-closed.md) | a gateway that got SIGTERM told Python that the heap had been closed | fixed |
| [finish-upgrade-strands-view-server](finish-upgrade-strands-view-server.md) | an upgrade was finished beside a view server of the earlier release | fixed |
| [in-place-import-refuses-own-export](in-place-import-refuses-own-export.md) | a large mutable value could not be imported in place | fixed |
| [python-get-all-mixes-zeros](python-get-all-mixes-zeros.md) | `get_all([-0.0, 0.0])` gave one key the other's value | fixed |
| [large-objects-pass-process-memory](large-objects-pass-process-memory.md) | checkpoints of large objects took a node past its memory | fixed |
| [recover-of-gone-zone-never-ends](recover-of-gone-zone-never-ends.md) | a zone that was called gone was never replaced, in a cluster over two thirds full | fixed |
| [short-cluster-lease-expires-all](short-cluster-lease-expires-all.md) | with a lease of under half a second, programs expired just after they had joined | fixed |
| [watch-waits-out-a-rejoin](watch-waits-out-a-rejoin.md) | `next` waited a whole deadline for a rejoin, whatever its timeout | fixed |
| [withdrawal-deposes-every-leader](withdrawal-deposes-every-leader.md) | withdrawing the old authority closed all connections between nodes at once | fixed |
| [blocked-map-call-gives-up](blocked-map-call-gives-up.md) | before Java 24, a blocking call on a map failed behind thousands of blocked callbacks | fixed |
| [future-hangs-after-brief-oom](future-hangs-after-brief-oom.md) | an asynchronous call can stay incomplete after the Java heap was full for a moment | **open** |
| [stale-mixed-list-moves-data-back](stale-mixed-list-moves-data-back.md) | a stale list moves newer data back, if the older program made one of its lookalikes | fixed |
| [python-second-put-refused](python-second-put-refused.md) | Python can't change and store the same elements twice, if its class lacks a component | **open** |
| [python-nested-lack-refuses-change](python-nested-lack-refuses-change.md) | Python can't change an element that holds a list of records which its class lacks part of | **open** |
| [python-adds-float-lookalike](python-adds-float-lookalike.md) | Python can add a float's lookalike to a set that 0.2.0 declared, and Java is then refused | **open** |
