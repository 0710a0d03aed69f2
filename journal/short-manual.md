# A shorter manual

**Decision.** The manual says what a user must know to do a job, once. A rare case whose error explains itself is left to that error, to the
Javadoc and to the test that pins it. The guarantees keep every promise, and the internals keep every numbered rule.

## The problem

docs/ had 45,800 words by `wc -w`, and the changelog 8,800. Each fix had added its exception to a page, so that the page on messages spent more
words on unreadable ones than on sending. The changelog listed every fix of two releases, and the steps that a user must take were lost among them.

## Options

| Option | Why not, or why |
|---|---|
| Drop articles and links between sentences | It saves a tenth, and the pages were already hard to read for that reason. |
| Move the internals out of docs/ | It meets the count, and nobody has less to read. |
| Rewrite each page for one reader | Chosen. |

Two things moved and were not cut. The conversion of early releases' data is in [convert/README.md](../convert/README.md), since nobody who begins
with 0.1.0 needs it. The changelog's lists of fixes are in the history of `CHANGELOG.md`, and [bugs/](bugs/README.md) has each bug.

## From 36,000 words to under 32,000

A second pass cut sentences, and kept every page. The internals gave most: 1,800 words of thresholds and special cases, which the class that keeps each rule or
[the notes on the rules](../core/README.md#notes-on-the-rules) mostly had too. No rule or promise went, and none changed its number. The rest was mainly said twice, in a guarantee and on a page for users.
The proof of a full-restart recovery, and the repair of a copy that was set aside, moved to [the raft module's guide](../raft/README.md), beside the details that were already there.
The guarantees gave little, since almost every clause is a limit that some check relies on.

## Promises that went by mistake

"No promise went" was wrong. An independent check compared the manual with that of `d0293a16`, and found these gone. Each was true, and is back on the page named.
The tests marked *new* were written for this. The others were read, to see that they show the promise.

| promise | page | test |
|---|---|---|
| Reads and writes go on while the directory has no majority | failures | *New:* `WithoutTheDirectoryTest`, for longer than a lease |
| One lost, old or corrupt disk fails no call | failures | *New:* `DurabilityTest.aDiskThatIsOldCorruptOrLostFailsNoCall`. The old words were "programs see nothing". Only the outside check times that |
| A disk that hangs or fails costs about a second | failures | `StuckDisksTest.andNoWriteWaitsForThatLongerThanForAnElection`, and for a failing one *new:* `norIfItsWritesFail` |
| While a zone is down, another node may crash after 30 s | failures | `ZoneOutageTest.afterTheGracePeriodAnotherNodeCanCrashToo` |
| A closed client leaves no thread or socket | connecting | `SomebodyElsesJvmTest.closedClientsAndFailedConnectsLeaveNoMemoryThreadDescriptorOrClassLoader` |
| A client never changes cluster | connecting | `RejoinTest.itNeverJoinsAnotherClusterWithTheOldOnesTypes` |
| No program can speak for another | security | `ProgramsTest.aProgramCannotSpeakAsAnotherOrAsANode`, `RelayTest.aForgedFrameInsideIsDropped` |
| A node's data is private | security | `FileDiskTest.nobodyElseCanReadTheData` |
| `recover` refuses a running node | recovery | `GoneForGoodTest.aNodeThatIsAliveIsRefusedEvenIfTheCoordinatorDoesNotHearIt` |
| Putting back the latest disks loses nothing that is on them | recovery | `RestoreTest.nodesThatAreStartedOnSnapshotsServeNothingAndTheirOwnDisksAndARestoreStillWork`, `TwoPastsTest` |
| `status` works with no coordinator | monitoring | `MaintenanceTest.anOperatorRecoversFromALostMajorityAndForgetsTheDead` |
| An error names its limit | limits | `RequestLimitsTest`, `QueueLimitsTest`, `ClusterLimitsTest` |
| An index keeps nothing alive | indexes | `MapsTest.anIndexKeepsNothingAliveThatItsMapHasLetGo` |
| Several acknowledgements are atomic | messages | `JobsTest.aBatchIsAcknowledgedWhollyOrNotAtAll` |
| A repeat has a higher attempt | messages | `ReleaseOrderTest`, and the simulator's `MessageHistory` |
| `close` spends at most 3 s on messages | messages | `ReceivesTest.aCloseThatIsNotAnsweredAsksToBeFencedInstead` |
| `1.0` and `1.00` are one key | collections | *New:* `CollectionCallsTest.decimalsThatDifferOnlyInTheirScaleAreOneKey` |
| An element can be set to null in a full heap | collections | *New:* `UnlinkingWhenFullTest.elementsOfAListAreSetToNull` |
| A body that ends with a write in flight changes nothing | collections | `FuturesInTransactionsTest.aBodyThatDoesNotWaitForItsWriteCommitsNothing` |
| A partial backup is refused | backups | `OnlineBackupTest.oneThatIsDamagedOrPartialIsRefusedAndLeavesNothing` |
| Protections are in every backup | backups | `ProtectedRootsTest.whatIsKeptOutlastsCyclesAPowerCutAndARestore` |
| A restored cluster admits no old node or program | backups | `RestoreTest.aRestoredClusterRefusesTheNodesDisksAndProgramsOfLater` |
| An embedded test never reaches a real cluster | spring | `StarterTest.everySpellingOfTrueKeepsATestFromTheRealCluster`, `TestContextGuardTest` |
| `migrate` is refused if its destination is silent for 3 s | objects | `StrandedObjectsTest.t4AMoveToItIsRefusedAndLeavesNothingBehind`, `RacesTest` |
| `driftwood/types` can't be changed | objects | `ChangedTypesTest.noCallSetsOrRemovesTheRootOfTheTypes` |
| A node with less memory loads what fits, and leaves no shard short | sizing | `RestoreLimitTest`, `ShortOfRoomTest.aNodeWithALittleLessMemoryLoadsAReplicaThatFits` |

## Rare cases that left the manual

These held when they were taken out, and are in the manual's own words.

### Types

- An old object keeps the value of a retired field, and so keeps alive whatever that points to. So does a nested record, for as long as
  programs store it unchanged.
- Any other change, such as `long` to `Long` or adding `@Immutable`, makes `Schema.declare` throw a `DeclarationException` that explains the
  conflict. But a program that lacks a record's last components or some of an enum's first constants, or has narrower integers, is taken for
  an older one if it adds to none of its types. A `float` is always refused where the heap first heard of a `double`, so on a new cluster
  start the older program first.
- A component may be null unless it is a primitive, a `byte[]`, an `Optional` or a collection. A list of handles can't contain null. A
  string can't contain half of a surrogate pair. A transaction's new handles can be in sets and maps, but a batch's can't until it has
  committed.  Every JDK reads a stored value alike, but for time zones. A `ZonedDateTime` keeps its instant and its zone, so its local time
  moves if the reader's JDK has other rules for that zone. For an appointment by the local clock, store a `LocalDateTime` and a `ZoneId`. A
  zone that the reader's JDK lacks throws `WrongTypeException`.
- If scopes don't suit your program, `schema.in(heap.automatic())` releases each handle once the JVM has collected it, which is later and
  costs more. There, any handle from a transaction keeps alive everything that the transaction read.
- The root `driftwood/types` belongs to the library, and you can't change it.
- A preference gives way once the shard is three quarters full and another is not, so rely on it only for speed. `preferShard` also gives
  way if the shard has not answered for a second.  `scope.raw().migrate(ref, place)` moves an object to another shard, and every reference
  to it goes on working. It succeeds only if the object has moved. If the destination is silent for about three seconds, the move is
  refused. A
- Ids stay the same through migrations and salvages. If a cluster is salvaged while still on protocol 10, though, it refuses the `ObjectId`s
  from before. `heap.objectId(id)` adds this cluster to a `long` that you know to be its own.
- Give untyped objects type numbers below `0xF000`.
- Storing a record that carries newer data also fails if it was read as an object and is now to be nested, or the other way round, or if it
  holds a `Set` or a `Map` whose elements or keys differ only in the newer data.
- If a `List` has such lookalikes, you can drop one only by keeping the very instances of the others that you read.
- To preserve newer data, the client has to read a nested record, a `float` or a `BigInteger` before it replaces one. Such writes take an
  extra round trip or two. `compareAndSet` can't compare sets, maps, nested records, values with a codec, or collections of handles, so use
  a transaction for those.

### Collections and indexes

- **To delete a named collection, remove its root.** From then on, programs that opened it by that name get `ClosedException`, until the
  root is put back. A write that raced with the removal may have gone into the old collection, and its exception then says
  `mayHaveTakenEffect()`. The removal has to inform every shard, so it is refused while any shard is unavailable.  A program keeps a deleted
  collection alive until it closes it, or a second after a call has found it deleted. If it has taken the collection's `ref()`, then only
  closing will do. So to rename one, take that before you remove the root.
- A **value** is an object of a declared type, so wrap a string or a number in a record. `put` takes either a record or the handle of an
  existing object. You can open a map with its original value type, a sealed interface above that, a record below it, or `Object`.
- A value is normally stored on its key's shard. It may be elsewhere if you put it by handle, or if the map has since spread. Reading it
  then takes a second round trip if it is immutable, and a transaction if it is not.
- With a scope, `getAll` and `putAll` are atomic only for each key, and a `putAll` that fails part of the way throws `PartlyDoneException`.
- The calls whose names end in `Async` return futures. Calls that are in flight together take effect in any order, and a transaction's body
  must wait for all of its own. If it ends with a write in flight, the transaction throws `BadArgumentException` and changes nothing.
- Every possible key is in exactly one slice, however the map changes. A `HeapMap` is always cut in the same places. A sorted map is cut by
  the keys that it has at the time, so cut it once and hand the slices out.
- A value can have at most 2,048 index keys. Writing a value with very many long keys can take a transaction for each key, so use a blocking
  call in a scope with a long deadline.
- A path names components as the heap does, so by their `@HeapName` if they have one. Write a dot within a name as `\.`. `open` checks the
  path against the types.
- Where a path meets a sealed interface, each record that is stored there must have the next component. A write of one that lacks it throws
  `DeclarationException`. If the map was opened as one record of a sealed interface, a search gives only those.
- A value that was stored before a component was added has the key that it reads as, such as `0` or `""`.
- Each program may use its own width of integer. A write throws `WrongTypeException` if one is too large for the index.
- A `Float` index rounds a widened number, so a search of it by `Double` throws `WrongTypeException`. Have the newer program add an index
  with a new name. A search of a `Double` index by `Float` finds all that round to the key, but throws if the float is a part of a record
  and not its last.
- Old and new programs can then write side by side. Until the upgrade is finished, a new program keeps a legacy index in its old form, and
  builds a new `ofEach` or path in that form too. **It trusts the path to give the function's keys.** Where it sees that they differ, it
  throws `DeclarationException`, but a search can't see an entry that is under another key. `Index.derived` is refused until then.
- After `finish-upgrade`, the next `open` with the index builds its successor, and only then drops it. Programs that are running go on
  writing and searching throughout. The successor may have any path and type of key, and takes one of the map's 64 numbers. Restart one
  program for this, since nothing else begins it. A backup from between those two steps can be read, but not searched by that index until it
  is restored.

### Transactions, messages and watches

- The deadline does not interrupt a body. One that returns too late is refused. So is an asynchronous one whose future has not completed,
  within 0.2 s of the deadline.
- `tx.get(handle, field)` conflicts only with changes to that field, whereas `tx.get(handle)` conflicts with any change to the object. It
  returns the field as it is stored, without running the record's constructor.
- A mismatch is not retried. The body does run again if something that it read has changed too, or if the field changes once more while the
  mismatch is being confirmed.
- It needs no read for a number, a string, bytes or a handle. A map's key is read just before the commit. So is a field that was added to
  its record later, or that can be stored in several ways, as a set, a nested record or a `float` can.
- The untyped calls are `expectLong`, `expectRef` and `expectBytes`. They read the object to see that it is mutable, unless the transaction
  reads it whole or writes it anyway. A watch's query can't expect, and does not watch what it peeks at.
- If the call's scope closes before you have called `outcome()`, or before the answer has come, the result's handles still work, and last
  until the JVM collects them.  To cancel a write's future, or time it out, gives up its result, but may not stop the write. If that unlinks
  an object, as a `swapRef`, a map's `remove` or a transaction can, nobody gets a handle on it, and it may be collected. If you need the
  result, give the scope a short deadline instead, and use `outcome()`.
- A refusal still costs the client some processor time, so a program that offers more than twice what its own event loops can do gets little
  done. Sends, receives, migrations, and transactions that write to several shards without reading are
- The wait for a transaction's first message does not count against its deadline. A wait for another does, and gives up when half of the
  remaining time has gone. If the body runs again, it gets the same messages. If the program dies, they
- Make the lease longer than the transaction's deadline. If it ends first, the transaction fails with `LeaseEndedException`, changes
  nothing, and the message comes again. To wait on two channels, lease from both, and acknowledge the message that you use. Closing the
  scope ends the other wait, and gives back what it had brought.
- A receive never has an unknown outcome. If it is interrupted, cancelled or refused, any message that was on its way goes back to the front
  of the queue, so a channel's only consumer still gets every message in order. A client that is closing spends up to three seconds on
  sending the acknowledgements that it owes and releasing its other messages. Cancel or time out
- A message that you leave stays leased for a while, in which you can still take it, and later receives get those behind it. If a
  transaction's body catches the exception and returns, that lasts until the transaction's deadline. After `scope.receive` it lasts one
  deadline, and at least five seconds, then a minute for the second attempt, and ten minutes for later ones. If your program keeps meeting
  it, and never finds the channel empty, it lasts twice as long as that has gone on. It then goes back to its place. While a program holds
  8,192 such messages of one channel, or fewer if its shard has other such channels, its receives there are refused. `scope.lease` decodes
  nothing: `message()` throws, and the lease is yours to end.
- A ticket that is spent or too old throws `NoTicketException`. If you cancel a `redeem`'s own future, or time it out, the client puts the
  ticket back, for a day. It does the same if it is closed meanwhile, and spends up to three seconds on that. An object's id keeps nothing
  alive.
- Values are compared with `equals`, so a record that contains a `byte[]` may be returned twice. A query should only read through its `tx`.
  If it throws, `next` throws, and the following call runs it again.
- Once a newer program has extended a record, an older one keeps a weak reference to each instance that it reads.

### Operating

- **A restored cluster takes none of the old one's object ids.** Either cluster may have given the same number to another object since the
  backup. So `exists`, `get` and `why` refuse an id that names the old cluster, and one that names none. If you know that an id is from
  before the backup, `heap.objectId(old.id())` converts it, and the commands' refusals show the new form. If the backup was taken during a
  salvage's hold, the new cluster has that hold too.
- Opening reads every file once, to check it. Objects are then read from the files as they are needed, so a backup takes under a tenth of
  its size in memory, or a few megabytes for each shard if that is more. Leave the files as they are while it is open. If one is damaged
  meanwhile, the call that finds out fails with its name, and so does every later call.
- A shard's leader keeps copies of the immutable objects that its transactions have lately created on other shards, so that one request can
  read them. `driftwood_copy_hits_total` counts the edges to other shards that reads followed that way, and `driftwood_copy_misses_total`
  the rest. A new leader starts with no copies.
- **A list** is repaired by the first program that opens it, which needs all of its shards. It may be shorter, so that an index is given
  again, or contain nulls. An element of a lost page throws `LostException`, and so does a scan that comes to its page, until you `set` it.
  The repair takes 8 bytes for each such element. In a full heap or an open backup the list opens unrepaired, with a warning, and calls that
  meet the damage throw. Until `finish-upgrade`, every `open` checks the list's pages again.
- A node can't tell after a reboot, on another machine, or in a new container, unless its `anchors` setting names a tmpfs of the host's. Nor
  can it if systemd's `RemoveIPC` has emptied `/dev/shm`, which spares system users. Release 0.1.0 keeps no anchors, so a node knows nothing
  of what it did under that release until it has run on a later one.
- You may replace `ca.pem`, `node.pem` and `node.key` with a company's. Its signature alone does not make a node, since it signs for other
  services too. A peer's certificate must also have the name of one of these:  - the certificate that `certs` makes, `CN=Driftwood node`; -
  on a node, its own `node.pem`; - a certificate in `ca.pem` that is not an authority's.  So append `node.pem` to every `ca.pem`, those of
  programs and operators included. They show their token to nobody else. A name is the subject together with all the alternative names. A
  renewal that keeps it needs no change to `ca.pem`, and one that changes it takes the steps below.
- If a file is missing, truncated or inconsistent with the others, the process logs an error and keeps all of its earlier credentials. Fix
  the file before that process restarts. To admit no token at all, leave only a `#` comment in the file of digests.
- A node that starts with more replicas than usual, as after a drain, lets its Java heap grow by up to 112 MiB for each, so that it can load
  them all. If its objects are at their limit too, it may then need more than its container has.
- A node that restarts with less memory loads the replicas that fit, and gives up the rest. It exceeds its limit if a shard would otherwise
  have no leader, or no third replica for more than 30 s.
- Anything that must be on one particular shard is refused once that shard's nodes are full. That includes a channel's messages, a batch,
  and an object that grows.
- Under heavy load, guarantee 5 also needs `loop-core`, which reserves a core for the loops. If its memory allows, such a node starts with a
  Java heap of 480 MB instead of 192 MB, so that the JVM collects less often. A heap size in `DRIFTWOOD_JVM_OPTIONS` overrides that.
- `top` and `du` need the operator's credential, take `--json`, and change nothing. A shard whose leader is down, or still runs 0.1.0, is
  named and left out, and the exit code is then 3. A failover only makes them take longer. Each shard runs four at once at most.  `top`'s
  rates are estimates. It looks at every request of a quiet shard, and at one in 32 of a busy one, and at the first 64 objects of each.
  Programs' own counts are of their last 5 to 10 s. It names a map if that is under one of the first 200 roots.
- A shard with objects from protocol 9 first gives each one that migrated its id, so that a salvage can find it. That takes about three full
  collections, so it waits for a program that is absent, and for a salvage's hold.
- If `driftwood_route_changes_total` keeps rising while `driftwood_relayed_routes` falls, processes are giving up on their relays.
- A salvage needs no `--stopped` for nodes on loopback. The view server of `cluster up --views` has a gap of 1 s. Every address of a name is tried.
- Spring's `driftwood.calls` has the kinds `read`, `write`, `commit` and `transaction`, and the outcomes `ok`, `conflict`, `refused`, `overloaded`, `full`, `unknown`, `expired` and `error`.
- To preserve newer data, the client reads a nested record, a `float` or a `BigInteger` before it replaces one, which takes another round trip.

### Internals

- R3: A replica whose disk has refused its copy for the grace period is moved to one with more room.
- R9: The grace period counts under however many coordinators. With no coordinator, a leader of three suspends a replica by itself.
- R13: The disk of a node which the leader's map lacks does not count. A leader whose map lacks its shard serves nothing.
- S1: Without direct I/O, a start copies the log and the records anew. It takes the room from the reserve if it must, and is refused if even that is too little.
- S8, S9: A node that starts above its `disk` may write what it needs to get below it. A snapshot counts at the size of the leader's state, if that has grown since. While the file system is full,
  room passes between the node's files a page at a time, so that other software has little chance to take it.
- F6: A shard's recovery waits at most 2 s to hear from a witness. V7: Nodes give up a copy that the view server has not asked for lately.
- P2: The commands with stamps are those for the roots, a drain, a maintenance and an eviction.
- T4: A move is called off after 3 s of silence, unless the destination has acknowledged the copy.
- T7: A move is proven if the source has said so, a program has changed the copy, or a salvage has found a stub that leads to it. A salvage prefers copies on shards that have lost nothing. If the
  birthplace has gone back to an earlier object in that slot, that one moves aside, and one stub stands for both ids.
- G10: A large shard is handed back to its preferred leader only after its mark. G11: TRACE also queues a wide image that a transaction has prepared.
- G12: Waypoints are picked when a mark has moved on to an idle shard 64 times in a row.
- G15: During a loan, the loop logs every mark that arrives and is no mark root yet, and notes no progress. The loan's return is activity.
- G16: It takes the removal of an eighth of the references. G17: It begins above 24 shards, and marks that a gatherer declines, or does not answer, go to their own shards.
- Q1: A shard whose log is stuck counts as silent.
- X5: A transaction that has a single attempt always gives up at a lock on an object that it has read.
- X8: A guard on a field that has gone is a conflict, and a write to one is an error only if the object still lacks it at the validation.
- X9: A transaction withdraws its claim along with its commit, unless it has already lost a turn that way.
- X11: The leader is confirmed by a follower, or in a large cluster by the coordinator, which names each shard's term with its question.
- X15: A copy is shown only to a read that is not logged. Copies end with the term, and at each step of a founding.
- B3: A writer that guesses stops when the leaf has 255 entries.
- A2: Commits that wait at other shards count too, if those get an eighth of the program's work. While the shards with queues get less than that, work may wait there for a quarter of its deadline.

### Limits and settings

- Leases, tickets, prepared transactions, claims, migrations and programs' sessions are kept on the Java heap of every replica. A node has
  32 MiB for them for each GiB of `memory`, and at least 128 MiB, or 96 MiB more for each further `shards-per-node`. It divides that evenly
  among its replicas, and a shard gets the smallest share of its three nodes.
- A lease or a ticket counts for about 200 bytes, a lock or a claim for about 1,000, and a prepared change for its size. One program's
  leases, or one token's tickets, may take a quarter. One large transaction at a time is prepared outside the share. Beyond that, new work
  waits, and its error says "its share of its nodes' memory has no room". So after a drain to fewer or smaller nodes, the counts above may
  be out of reach. A drain or a rebuild waits if it would take a node past one and a half times its room.
- To run many idle nodes on one machine, you can shrink their Java heaps with `-Xms32m -XX:SoftMaxHeapSize=128m
  -XX:ZCollectionIntervalMajor=30 -XX:ZUncommitDelay=30`. They then stall briefly whenever that heap grows. `cluster up` does this for more
  than 16 nodes. If each of those has less than half a core, it also lowers their priority and turns off the JVM's optimizing compiler.
- Nodes, programs and commands look up a name in `/etc/hosts`, and then in DNS as `/etc/resolv.conf` directs. They do not use the JVM's
  cache, and they ask the JVM's resolver only for a name that neither source has ever known. With `-Djdk.net.hosts.file`, they use only that
  file.
- and logs `cannot resolve`. A node waits 15 s for the name in `listen` to exist, and then exits.

The shares of a node's buffers were:

| Share | MiB | When it is full |
|---|--:|---|
| `handshakes` | 64 | New connections wait. |
| `connections` | 384 | Programs' connections are refused. There is room for 10,752 with TLS, and 15,000 without. |
| `client_input`, `node_input` | 48 each | Incoming messages are dropped. |
| `client_output`, `node_output` | 96, 128 | Outgoing messages are dropped, and very slow readers are disconnected. |
| `proposals`, `reads` | 48, 16 | Writes or reads are dropped. |
| `client_roots` | 48 | Some garbage waits for the next collection cycle. |
| `watches` | 16 | Watches and receivers poll. |
| `copies` | 64 | The oldest copies of other shards' immutable objects go, and reading those takes another request. It stays nearly full on a busy node. |
