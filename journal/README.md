# The journal

Why Driftwood is the way it is. Each entry opens with a decision, and goes on to the problem, every option that was tried with its
numbers, and the wrong guesses. Entries are history: their figures are from the commit that they name, and they keep the words of
their time: [names.md](names.md#old-and-new-names) has the old names and the new. What is true now is in [docs/](../docs), and the runs behind it are in [results/](../results/README.md).

To start with, read [the barrier](barrier-and-termination.md), [the replication engine](replication-engine.md),
[restart safety](restart-safety.md) and [where the time goes](where-the-time-goes.md). [bugs/](bugs/README.md) has each bug of the review and since, and
[bugs.md](bugs.md) the earlier ones: symptom, cause and fix.

## Collection

| entry | decision | what decided it |
|---|---|---|
| [The barrier and the termination test](barrier-and-termination.md) | Trace globally, with Yuasa's deletion barrier, and end the mark with two waves of polls | Five dead plans in six are cycles across nodes, which counting can't free |
| [Marks in the log](marks-in-the-log.md) | Replicate marks, so that a failover does not lose the cycle | It costs nothing measurable: cycles of 0.90 to 0.96 s, against 0.94 to 1.00 |
| [Churn](churn.md) | Log a mark's progress and its result, and let one full cycle wait for programs that keep dying | A scale model's heap was full in 258 s, and now lasts half an hour |
| [A cheaper mark](cheap-marks.md) | Trace in the order of slots, and take arriving marks by slot | 56 ns an object, against about 110. Letting the loop sleep in a trace gained nothing |
| [The mark off the loop](lent-marks.md) | The loop copies edges, and lends them with the mark bits to the second thread | The loop does about half of the mark's work. The disk's stalls hid what that does for the tail |
| [Scanning on the second thread](scanning-off-the-loop.md) | A loan reads the heap itself, behind a sequence lock. With a table of where the nodes' time goes | Tracing takes 0.26 µs a replan of the loop, from 0.8. The nodes' total did not fall |
| [Waiting cycles](waiting-cycles.md) | Wait for a silent shard where outages come and go, and end a mark across changes of leader | The fullest shard stays within 85% in 11 seeds of 12, once shards are no longer added while nodes are away |
| [The ration of short batches](rationed-marks.md) | 2,000 a second from each leader, in a cluster of any size | An idle cycle on 1,000 simulated nodes takes 0.9 s, against 10 |
| [Gathered reports](gathered-reports.md) | In a large cluster one shard of each group logs a program's marks for the rest, and the coordinator names the leaders' terms | Reports' packets fall from 1.6 for a replan to 0.12, simulated |
| [Deep graphs](deep-graphs.md) | Probe between sampled waypoints, and follow the shortcuts at one shard | A cycle beside a chain of a million went from 364 s to 5.2 |
| [Outages](outages.md) | While a party is absent, collect what was born since it left | The heap would otherwise double in 7 minutes; the price is one bit an object |
| [Leases](leases.md) | The default lease is 30 s to ten minutes, ended early when a shard is about to fill | With ten minutes, one death left 28 of 180,000 replans to succeed |
| [Slices](slices.md) | Bound every step of collection, and share bitmaps rather than copy them | The longest step went from 10.5 ms of CPU to 2.4 |
| [Handles and roots](handles-and-roots.md) | The client's loop alone records what a program holds | Reasoning: only one queue gives an exact instant without stopping threads |

## Transactions

| entry | decision | what decided it |
|---|---|---|
| [Transactions](transactions.md) | Commit at one shard: in one write through its outbox, or in two rounds with wait-die locks | A replan's packets alone took 6.7 round trips, and 4.0 in this shape |
| [A commit in two passes](two-passes.md) | Check everything and then apply it, and keep a prepare's effects until its decision | 2 µs less for a replan and half the garbage, for 18% more disk |
| [Pools of blanks](blank-pools.md) | Every new object takes a leased blank, and a commit that finds none sends a lease of its own | One refill for all could not tell which waiter fits on a full shard |
| [Reads with no term check](unchecked-reads.md) | A transaction that will write checks a leader's term only once for each report | To the collector a stale reply is then a slow one, so no reference has to be confined |
| [What is left of applying and reading](apply-and-read-misses.md) | Prefetch blanks too | A third of each is waiting for memory, and the rest is flat |
| [Adds within bounds](escrow.md) | Prepared adds share a field through an escrow | Over 14,000 commits a second on one vessel, from 56 |
| [Queueing inside the program](own-queues.md) | A loser waits in its own loop, and the shard that it lost at becomes the home | 256 callers of a counter make 2 attempts for each commit, from 52 |
| [Following a commit](following.md) | The next in a queue reads what the last will write, and a retry reads ahead | One sync serves many turns at a key |
| [Handing an object on](handing-over.md) | Wake the next claimant early | 16 programs on a counter commit half as much again; standing-queue stays open |
| [A replan that books](booking-replan.md) | It commits in two rounds, and never waits for room to prepare while it holds some | The aim of 10 ms is missed |
| [Deliveries wait for an entry](riding-deliveries.md) | New objects wait up to 2 ms at their destination, and decisions go at once | 16.5 packets for a replan among 40 simulated nodes, from 18.4 |
| [Finding what has just been posted](finding-posts.md) | An index that seldom forgets, and pipelined deliveries | Retries went from 0.4 ms of a replan's mean time to none, at 340,000 a second |
| [Reading a plan in one request](home-copies.md) | The home keeps copies of the immutable objects that it has posted | 1.3 requests for a read, where there were 2.1. The median fell by a fifth |
| [Bundles](bundles.md) | Keep a commit's immutable objects side by side, in place of the last ones | A read takes 1.75 µs, from 2.45. Three more tries at cheaper applying lost |
| [Waiting for a lock](lock-wakes.md) | The leader wakes whoever it has turned down, and a single attempt's commit loses at once | A booking replan's p99 is about halved |
| [Transactions that keep losing](contention.md) | After four conflicts, queue for the objects | 14 of 15 long transactions were refused, and now none. One hot object does 41% fewer |
| [Seeing contention and memory](seeing-inside.md) | Shards name conflicts, programs count attempts, and leaders sample only when asked | One program's callers lost half of their attempts, and the shard saw no conflict |
| [Leases of messages](message-leases.md) | Keep a message in its channel until it is acknowledged, which a commit can do | Three kills of a worker lost 32 of 10,000 jobs, and three open bugs had proofs that the old contract could not be kept |
| [Watches](watches.md) | Run a read-only transaction again when its read set changes, and let leaders forget | A plain read of a key could show half of a transaction, and every lost message is mended by repeating one |
| [Receiving in a transaction](receiving-in-a-transaction.md) | A body blocks for its message, or acknowledges a lease | Five rules for whether a future's value was seen each lost a message or refused a commit |
| [Peek and expect](peek-and-expect.md) | Read without validating, and guard without reading | Choosing among 20 voyages is 13 times as fast, and twice that again by estimates. The optimiser commits |

## Replication and storage

| entry | decision | what decided it |
|---|---|---|
| [The replication engine](replication-engine.md) | MicroRaft decides votes and log matching | It alone runs on our loop and clock; 236 µs of CPU an entry, against 484 and 1,033 |
| [Raft as a module](raft-module.md) | Three roles, a class for each message, and MicroRaft behind one package | All 3,000 seeds ran frame for frame as before |
| [Restart safety](restart-safety.md) | A restarted member joins as a new one | Trusting the disk lost writes in 20 seeds of 300 |
| [A restart as a pause](resuming.md) | A restarted replica does not resume its identity | It would end most waits after two faults, and adds two ways to lose a write |
| [Read errors](read-errors.md) | Retry every I/O error, and keep a damaged copy's files until it is replaced | Two seconds without a file descriptor deleted every copy of every shard |
| [The third member](third-member.md) | Send to both followers at once where the network is quick | p99 of 8.1 to 9.7 ms, against 11.6 to 15.7 |
| [Appends in flight](appends-in-flight.md) | Several on a quick network, about one on a slow one | p50 of 3.2 ms against 4.3 on loopback, but twice the packets on a slow network |
| [Reads](reads.md) | The program confirms the leader's term with a follower itself | Two turns in place of four; p50 of 4.9 ms against 5.5 to 6.1, with one other change |
| [Reading a plan](reading-a-plan.md) | One operation carries the path; immutable stretches go unconfirmed, and on a slow network the nodes pass them on | An idle replan in 4.0 to 4.9 round trips, against 4.9 to 6.2, on a crowded machine |
| [The shared log](shared-log.md) | One log for a node, in files that are reused and never deleted under load | p99 of 2 ms, against 91 to 119 |
| [Writing the log once](writing-once.md) | Record the end after the sync, beside the next batch, and copy only where that is free | half the log's bytes, and few power cuts leave an end in doubt |
| [The loop submits its own writes](async-writes.md) | Linux's asynchronous I/O, with threads for what could block | 5.4 cores at 100,000 replans a second, against 6.5 |
| [Packing an entry once](packing-once.md) | The leader's packed bytes are what members send and store | a third fewer bytes in appends; the arithmetic costs a little more |
| [Replication at 80 MB a second](repair-under-load.md) | Checkpoints in slices that follow the log, and wider windows | a restart misses no call, but handing back to a cold JVM costs a second of 160 to 720 ms |
| [The bytes that a replan writes](disk-bytes.md) | Pack zeros away, wait for a full block, and force fewer checkpoints | 0.54 to 0.65 of the bytes; packing is nine times as fast as LZ4, and smaller |
| [Why four nodes stall on one disk](unwritten-segments.md) | New segments are still filled with zeros | `fallocate` saved two fifths of the bytes, and no stall: the host takes 450 MB/s of new blocks |
| [A restart at 70% of the peak](restart-at-the-peak.md) | Each node still leads one shard | One survivor does 140% of its peak, so p99 stays over 20 ms |
| [How much of the disk a node goes round](disk-footprint.md) | A small idle group lets go of old segments early, and a checkpoint is due when the log equals the state | 7 GB for 16, with no stall in fifteen runs, but no faster on a sound disk |
| [The highest rate](highest-rate.md) | Report a fixed rate, since the search is too noisy | 240,000 a second at a p99 of 8 to 11 ms |
| [Which replans are slow](slow-replans.md) | Change nothing, since no remedy was timed well enough | Most meet a mark and a checkpoint together, or a stalled disk |
| [Targets and figures](targets-and-figures.md) | Judge every system by its best step of 4 s | 1.4 times Valkey, where the aim was 2. Only the target for memory is met |
| [What a commit waits for](commit-wait.md) | Leave the sending and syncing of entries as they are | Inside the nodes a commit takes 0.7 ms, which is two syncs of a shared disk |
| [The disk's limit](disk-limit.md) | The log gets what is left after the next checkpoints, and a shard grows no further than a majority's disks allow | Four disks of 200 MB filled for good in 12 s; now they run on |
| [Failover](failover.md) | Keep the 300 ms timeout, remove the waits behind it, and pace repairs | The longest call under a pause went from 1,205 ms to 482 |
| [Two domains](two-domains.md) | A leader applies an entry only once two hosts, racks or zones have synced it | Overlapping moves could give one host a shard's majority |
| [Keeping apart](keeping-apart.md) | Go on with two replicas apart, rather than three with two together | A repair beside another replica lost over a thousand confirmed writes on each of three shards |
| [A node that comes back](returning-node.md) | Judge readiness by time, replay the log once, let the JIT go first, and hand back in turn | It votes after 12 to 15 s, not 19 to 32; the hand-back is still slow at the peak |
| [Anchors](anchors.md) | A machine's memory says how far each log had got | A node that was started on a snapshot could not tell it from a power cut |

## The cluster

| entry | decision | what decided it |
|---|---|---|
| [Names in DNS](dns.md) | Dial what a name last stood for, and look it up meanwhile, past the JVM's cache | With DNS out, two stalls stopped every write |
| [Kubernetes](kubernetes.md) | A chart and a script, tested against the real control plane with stale DNS and reused addresses | With equal lags all passed; with a staler program, an upgrade failed 32 calls |
| [Forming a cluster](cluster-formation.md) | Found only on an operator's order, when every seed says that it has no map. A node joins only the cluster that it names | Seeds that had lost their disks founded a second cluster, and two neighbours merged |
| [Converting stored data](converting.md) | The release's own jars replay each copy, and describe it in a form that is free of any layout | Replaying old entries in the node tied every later change to every earlier format |
| [The first release's data](format-2.md) | `convert` brings the shards over, and the client migrates each collection when it is first opened | A map's entries change shards, and a conversion sees one shard at a time |
| [Backing up a running cluster](online-backup.md) | Hold every shard's writes for one round trip, and copy a checkpoint of that instant | It needs no number in any frame, and keeps causes that pass between programs |
| [Undoing a change to a root](protected-roots.md) | A protected root pins its former targets, and a program puts one back by a ticket | A put-back is then an ordinary change of a root, and needs no rule of its own |
| [Restoring a backup](restoring.md) | A command checks the backup, and makes a cluster with a new name, id and secret | A node and a disk from after the backup were taken for the restored cluster's own |
| [Zones](zones.md) | Suspend an absent member after the grace period | One clean restart beside a lost zone stopped half the shards |
| [Farewells](farewells.md) | A stop drops nobody, and the other members vouch for its disk | A stop beside a pause of 5 s did more harm than a crash |
| [Pledges](pledges.md) | A farewell is also kept on the disk, and counts only beside its sponsor | A second stop or a crash beside a dead zone left shards waiting for it |
| [Changing credentials](reloading-credentials.md) | Compare the files' texts every second, take a set only whole, and close what it no longer admits | A change of the authority took three restarts of every node |
| [Histograms and alerts](histograms.md) | Fixed buckets, filled for each frame, entry and batch | They add up over 400 nodes, and cost no work for each request |
| [Restarting each zone](zone-restarts.md) | Answer a look-up from a leaf that the transaction has read | The call that failed made 161 reads, and now makes 11. No hand-over took over 190 ms |
| [Rolling upgrades](rolling-upgrades.md) | One version is in force for the wire and the logs. An operator raises it, and each group switches in its own log | Every release so far had stopped every node and program |
| [Slow nodes](slow-nodes.md) | Compare each node's own delays with the median, and mark an outlier in the map | One throttled node made p99 8 to 20 times as long, under "All is well" |
| [Placement](placement.md) | A greedy planner that remembers nothing | A join costs at most 2 copies, and leaves the nodes even to within 1 |
| [Using the nodes that are added](elasticity.md) | Move only whole members, pool each node's memory, and send new objects where there is room | A cluster that had changed was refused at 25 to 50% of its memory, and now at 94 to 99% |
| [A node that is gone for good](gone-for-good.md) | Name the node, and prove for each group that nothing is lost | One lost node took four forced recoveries, each with a false warning |
| [Forced maps](forced-maps.md) | Begin on a survivor's disk, delete nothing that the map may lack, and hold cycles meanwhile | Forcing the directory had nodes delete intact shards |
| [Founding](founding.md) | Restore, salvage and conversion make a new cluster on given copies, in logged phases. A loss begins a new era of references | Two bugs could only be made unlikely while a loss happened in a running cluster |
| [Salvage](salvage.md) | Go on in place only on a proof that nothing is lost. To accept a loss makes a new cluster | Forced recovery touched 111 files, and bred 45 bugs |
| [Founding, checked](founding-checked.md) | An independent check of salvage, founding and conversion, and of the tests that they replaced | The last redesign passed all its own checks, and had 85 bugs |
| [Status](status.md) | Say only what was reported, or who has not heard from whom | One cut link had it advise `recover` for a serving shard |
| [Out of room](out-of-room.md) | One diagnosis, from what full cycles keep, sent to programs with each renewal | The true cause is named 63 to 107 s before the first refusal |
| [A node in a container](containers.md) | By default, objects get what is left when all else is at its limit | With three quarters of 1 GiB, a full node took 1,132 MiB; now 876 at worst |
| [Shards for each node](shards-per-node.md) | Each node leads one | Two cost 4 to 10% more CPU, for no gain |
| [Several loops in a node](node-loops.md) | A loop and a log for every two cores, behind shared connections | Eight cores did 2.5 times as much as two; on two, a second loop lost |
| [What broke at each size](scale.md) | Pace every repeat by the round trip and the cluster's size, but never hold back a full entry | A cycle on 400 nodes went from 114 s to between 24 and 34 |
| [The tail at 100 nodes](tail.md) | A busy program confirms its own reads, and routing's constants stay | The tail is the hosts' quota of processor time, and the slowest machines |
| [The new data path on 100 machines](hundred-machines.md) | Space the turns of a process that uses relay groups | A fifth off the release's p99, and 1.3 times the floor's. Power cuts lost nothing |
| [Larchmont's load at full size](full-size.md) | None yet: the miss is open | The audit of 2 billion objects was right, but under half of the rate was done, and a cycle took a minute |
| [Saving packets in a large cluster](dear-packets.md) | Convoys, deferred frames and a lazy third member, where frames are spread thinly | 9 packets and a p99 of 5.3 ms at 400 simulated nodes, against 15 and 38 |
| [Many nodes on one machine](crowded-machine.md) | No optimizing compiler, and a lower priority, for a crowded local cluster | 18 nodes on four cores take a light load from the start |
| [Routing](routing.md) | One layer sends each frame direct or through a relay, within one budget of packets | At 100 nodes p50 went from 100 ms to 53; a budget that only followed the delay lost to a fixed one |
| [Leaving protocol 9](leaving-protocol-9.md) | A founding raises old logs before its first step, and a cluster that is still on 9 is told two ways on | To drop protocol 9 would otherwise have shut out old backups |
| [A salvage's hold](salvage-hold.md) | Keep what existed before a salvage, by taking earlier eras for roots | What a loss had cut off was freed within seconds |
| [Ids with their cluster](object-ids.md) | An id that is kept outside includes its cluster, and a restored cluster refuses a bare one | Two restores of one backup can't agree on 64 bits |
| [Paged backups](paged-backups.md) | Read a backup's objects from its files as they are needed | It had to fit in memory, and views need the same |
| [A server of views](view-server.md) | A view is a backup that a process of its own takes and serves, and changes come from comparing two | Writers pay only for the cut and a checkpoint |
| [Faults of the surroundings](surroundings.md) | The launcher reads only a marked line, a node obeys every limit above it, and the client is a module | Other systems' faults showed here too |

## The heap and the client

| entry | decision | what decided it |
|---|---|---|
| [Runs of cells](runs.md) | Give each word of 64 slots one block of cells, and sweep by clearing bits | A sweep went from 25 ns an object to 3, and a checkpoint from 33 to 5. Reads gained nothing |
| [A node's time for a replan](node-cost.md) | A thread for a busy loop's writes, losers logged as guards, huge pages, and fewer Java collections | Overloaded nodes did 306,000 to 384,000 replans a second, from 278,000 to 333,000 |
| [Checking the tuned data path](checking-the-tuning.md) | Read the changes, and then make their rare paths common | Two bugs in the client's listener, and no wrong answer |
| [Object layout](object-layout.md) | A table of slots over pages of equal cells | Objects can move and grow, in under 81 bytes for 64 of fields |
| [The heap's boundary](heap-boundary.md) | Check every access against the header, undo from before-images, and fuzz against a model | One request ended every node; the checks cost 2 ns an object in a mark, and nothing measurable in a request |
| [A node's memory](memory.md) | Keep a header in each object, and miss the target | Sharing headers met it, and added an eighth to the latency |
| [One budget for a node's memory](memory-budget.md) | Fixed shares for all that peers make a node hold; replies count against their shard | 4,500 bytes from a stranger ended a node, and one batch from each of 200 programs ended it at every restart |
| [The client's layers](client-layers.md) | Five layers, which reach upward only through four small interfaces | One cycle of 23 classes became none of over five, and 2,000 seeds ran exactly as before |
| [Maps, sorted maps and indexes](collections.md) | One B+ tree with fence keys for all three; a shard searches a node, and the rest is transactions | Reads on YCSB are about three times as quick, and going through a map hundreds of times |
| [Many writers at the end of a tree or a list](busy-ends.md) | Locks on keys, overfilled leaves and shared splits; a page chooses each append's field | Among 64 callers a put by the time takes 5 requests, from 53, and an append 1, from 108 |
| [Building an index beside its writers](building-indexes.md) | Sorted runs, with tombstones from the writers; the heap names an index's component | A tenth of the requests, and writers that have not declared such an index go on |
| [Timing every call](timing-calls.md) | One table of calls, with the requests for each; scans in slices, validated a leaf at a time | It showed a range of ten at 91 requests, and a collapse at 256 callers |
| [Delegated roots](delegated-roots.md) | A name is looked up once; a removal first has every shard log a recall, whose count each reply carries | A `get` by name takes one request, from two, and a `put` one, from three |
| [Many keys at once](many-keys.md) | A map's calls are written once, with futures; a loader sorts, cuts leaves first, and fills each once | A hundred keys take one round of reads, and a loaded entry a twentieth of a request |
| [YCSB through one connection](ycsb-by-name.md) | Several loops, and a hashed map's first splits at the shards' borders | Twice the earlier rate, but 0.7 to 1.2 times Hazelcast's, where the aim was two |
| [Typed objects](typed-objects.md) | Records copied by method handles; a trie that splits in place | Decoding a plan takes under 2 µs |
| [Ordinary types](ordinary-types.md) | Tagged bytes in one field, with handles in a list beside it; annotations rename and retire | All 13 types that a new user tried had been refused |
| [Older writers](older-writers.md) | Merge a write with the value that it replaces, or refuse it; a guard on the shard keeps a flat put at one round trip | An older program's `update` erased two added fields, and an object was freed |
| [A cluster inside a test](embedded-cluster.md) | Production nodes as threads of the program's JVM, with no options | Ready in 1.8 s from cold |
| [Shading the released jars](shading.md) | Netty, MicroRaft and Agrona go inside our jars, under other names | The client failed at start under Spring Boot 3.5 and 4.0.0 |
| [A starter for Spring Boot](spring-starter.md) | One jar for both Boots; a listener for metrics; no fallback on an embedded cluster | A program with no listener pays one test of a field |
| [A new user's trial](new-user-trial.md) | Refuse a wrong type when a collection is opened; look at a key again after a distant read | A box office, written from the documents alone, passed every audit; a second type spoiled a map for all its readers. In a planning service, an import left plans booking stale voyages |
| [A shorter manual](short-manual.md) | Say what a job needs, once, and leave a rare case to its error | The manual had 45,800 words, and the changelog 8,800 |
| [Building a plan](building-a-plan.md) | Reserve references ahead | Two rounds in place of three, and a p50 lower by 0.5 to 2 ms |
| [Threads or futures](planner-threads.md) | The planner uses futures, on the client's loop | 1.6 to 1.8 times the replans for the CPU |
| [Callbacks that block](blocked-loop.md) | Callbacks run at one point of the turn, where a watchdog can give the loop to another thread | Other calls are 0.1 to 0.4 s late, where they hung for good |
| [Choosing among seeds](seeds.md) | A program names its cluster, by name or id, and a new node beyond loopback is told its host | Every rule for voting among seeds could be fooled |
| [Blocking calls](blocking-calls.md) | Threads wake each other as a tree, one that is alone spins, and the bench bounds its threads | One thread's read takes 0.07 ms, from 0.18; blocking replans did 80% of the rate of futures, in one run |
| [Several loops in a program](client-loops.md) | A scope stays on one loop, and one that has lent handles to another closes in two steps | One client can use several cores |
| [A planner's CPU](planner-cpu.md) | Shenandoah, a bound on what is in flight, and no linger by default | 11.6 to 14.3 µs a replan, from 31 |
| [A busy client spaces its turns](lingering.md) | Linger for a quarter of a round trip, and keep a turn's work within the cache | An object that is touched again after 8 MB of others costs 130 ns |
| [One object for an attempt](one-attempt.md) | An `Attempt` extends its body's `Workspace`, and open calls are listed without a lock. No arena | A replan costs its planner about a tenth less; the aim of 8 µs was missed |
| [A planner's replan is mostly instructions](planner-instructions.md) | Linger for up to 1 ms, and let receives share requests | Half to three quarters of a step's time remains with everything in the cache; the aim of 8 µs was missed |
| [What a replan costs its client](client-cost.md) | Encode records straight into images, and have the JIT inline less | The compiler had 36% of a planner's core after 25 s of load |
| [Indexes are data](indexes-are-data.md) | An index's keys follow from stored bytes and a declared path, and no user code runs | Each check of a lambda bred another wrong answer |
| [Records with no class, and Python](classless-values.md) | Open the ordinary map by its own declaration, and run the Java client as Python's child | Indexes, roots and commits keep one implementation |
| [Salvaged lists](salvaged-lists.md) | Repair a list once, when it is opened | Guessing in each call had bred three bugs |
| [Declared types](declared-types.md) | Refuse a type unless all its values can be stored, and compare zoned times by instant and zone | Reading all that `declare` accepts found five more faults |
| [Records that were read](records-that-were-read.md) | One brings its own newer data, and replaces no other, unless values only change places in one transaction | It deleted all that remembered where a record was read, and closed the last loss that took no operator |
| [One set of rules for values](one-set-of-rules.md) | One merge and one equality for every writer, and the heap notes widths and retirements | About twenty bugs were disagreements among Java, `import` and Python |
| [Python's values and calls](python-by-declaration.md) | Convert by the declared type both ways, and acknowledge a message only as the caller gets it | Eight losses and wrong answers came of converting by what a value is |

## Speed and pauses

| entry | decision | what decided it |
|---|---|---|
| [The baseline](baseline.md) | Measure all tuning against the first commit that did the whole job | A p99 of 36 to 58 ms at 10,000 replans a second |
| [Where the time goes](where-the-time-goes.md) | Overlap cache misses, and then shorten the turn | At 80,000 a second, p99 went from about 300 ms to under 30 |
| [Where the time goes on eight cores](time-on-eight-cores.md) | Take the mark's bursts off the loop first | Nearly all of the slowest 1% meet a long turn during a mark |
| [Where the time goes at full size](time-at-full-size.md) | Work on the tail | Larchmont's whole rate is done at about the floor's p99, and two calls in a million fail |
| [Slow shards](slow-shards.md) | A slow shard delays only the replans that need it: larger pools of blanks, and a shedder that bears a slow spell | In five simulated runs, 520 failed calls became none |
| [Scarce packets](scarce-packets.md) | Save packets on a congested network too, share a host's budget, and rest the links to a swamped node | 1,930 packets a node against 3,480, simulated. Less of it showed on machines |
| [The mark's tail](the-marks-tail.md) | Probe a silent shard, pack marks, and give a late leader larger loans | In a model, the mark fell from 18 to 23 s to 10 to 14 |
| [A planner among 400 shards](planner-among-shards.md) | Root updates in rounds, leaner sessions, and a second loop only after a crowded second | The rest is the cost of a low rate, and not of the shards |
| [The audit in pieces](audit-in-pieces.md) | Free planners take the next piece, and slow pieces are repeated | At full size it takes 85 s, and did not end in 19 minutes before |
| [Checkpoints off the loop](checkpoints-off-the-loop.md) | A leader's loop only copies its checkpoint, and the second thread packs it | Near the peak, a replan's mean time fell by 2% |
| [Replicating first](replicating-first.md) | A busy leader sends new entries before it applies, and clients linger less | Near the peak, a replan's mean time fell by 4% and by 6% |
| [The JVM and the transport](jvm-and-transport.md) | Netty driven by our own loop, and ZGC | ZGC's pauses have at most 0.3 ms of work |
| [Warming up](warming-up.md) | A node's JIT inlines less than usual | That halves its work, and costs 5% of the rate in an overload |
| [Reaping within a turn](reaping.md) | A long turn takes the log's finished writes as it goes | 9% off the median near the limit, and nothing at lower rates |
| [A loop outside its shards](cheaper-turns.md) | Fewer copies, kept send buffers, and huge pages for the Java heap | About 5% of the loop, and 5% of a shard's work |
| [How cheap a packet can be](packet-floor.md) | Keep Netty, and the JDK's TLS in programs | C takes 7.3 µs where we take 9.4, and io_uring lost |
| [What TLS costs a node](tls-cost.md) | BoringSSL, and one buffer for all reads | Garbage fell from 182 to 54 MB/s. `--tls` does 72 to 87% of the plain rate |
| [A node's Java garbage](java-garbage.md) | Use objects again on every hot path, and count a commit ourselves | 7.0 MB/s, against 47 |
| [Stalls](stalls.md) | Trace each slow turn and remove its cause; let the loop go ahead of the JVM's threads | With quicker reads, the rate within 10 ms went from under 40,000 to 135,000 |
| [Prelinking](prelinking.md) | Turn lambdas into classes at build time | Nine of ten slow turns had loaded a class; afterwards none had |
| [ZGC's entry barriers](entry-barriers.md) | Collect the Java heap less often, and read round a slow follower | One function took 1.5 ms after each phase; collections halved |
| [Seeing what goes wrong at scale](seeing-scale.md) | Count relayed routes and waits in line, and give the simulator stalls | The collapse at 400 nodes could only be guessed at |
| [Cheaper indexes](cheaper-indexes.md) | Entries that hold only keys, and edits that guess their leaves | An indexed replan takes 5.4 requests and not 14.3, and half as many again commit |
| [Spreading a map over new shards](spreading-maps.md) | Count leaves by shard, and copy the surplus, one transaction for each | New shards went from 0.14% of the requests to 42% |
| [Three cliffs in collections](cliffs-in-collections.md) | A bulk put in a series of transactions, scans that report empty leaves, and handles that go with the root | Each needed only plain use to show |
| [The planning service in the bench](planning-bench.md) | One load and one audit, for Driftwood and Valkey, with `4171a986` as the baseline | A service written from the manual committed a tenth of what the benchmark did |
| [A steadier search](steady-search.md) | Walk a staircase of probes, and do not bisect | One bad probe moved the answer by a third |
| [Applying a plain replan](applying-a-replan.md) | Trim the one path for commits | It gained 8% of applying; a throwaway with no generality gained 29%, and the aim was 40% |
| [The lock table](lock-table.md) | Pooled rows and pairing heaps, and keys that are searched in place | The indexed replan's log is applied in 0.59 of the time |
| [Decoding an entry once](decode-once.md) | The look-ahead skips the references of puts | It gained 9 to 11% of applying, and five other designs gained nothing |
| [Routes that hold](routes-hold.md) | Urgent links get three turns in four, and patience counts the line | On 400 simulated routers, p99 fell from 175 ms to 61 |
| [Relays through stalls](relays-through-stalls.md) | A silent relay is replaced by the next, with no wait for a ping | 400 real nodes still collapsed; in the simulation that shows it, a node's question fell from 509 ms to 67 |
| [A starved machine, swamped](swamped-machines.md) | In a large cluster, pings of a silent node slow down, relays wait for it, and a swamped process sends less | A stall of 1 s no longer becomes a collapse. On 1,000 nodes, 95% of a light load is done, from 82% |
| [Routes on machines that stall](slow-machines-routes.md) | No budget is lost while links wait, and a program keeps a good relay | A slow node sent 378 packets a second of its 4,000. In a simulation its line fell from 1,259 ms to 112 |
| [Congestion](congestion.md) | A process has a budget of packets only once it has seen a queue | With a round trip of 1 ms, a simulated p99 fell from 24 ms to 9.4 |
| [A real planner's targets](planner-targets.md) | Work on these stops | Choosing and the contended calls meet theirs. The indexed replan, bookings and YCSB do not |

## Testing

| entry | decision | what decided it |
|---|---|---|
| [The simulator](simulator.md) | Run production code in virtual time, with faults aimed at messages | All 25 planted bugs are caught within 1,425 seeds |
| [Collections under the simulator](simulated-collections.md) | Run blocking callers on threads, one at a time, and judge all their calls against one model | It catches all 12 planted bugs, and found three real ones |
| [Loose ends of the new contracts](loose-ends.md) | Record the failures that had no bug's file, and what became of each | Many are still not traced |
| [Reviewing the checks](reviewing-the-checks.md) | Have someone else read each changed check, and put lost strictness back | 3 of 12 were too wide; 104 scripted bugs are caught |
| [Checking the new hot path](checking-the-new-hot-path.md) | Check the rewrite independently, by records under faults, by reading, and by its changed tests | 3.4 million calls lost nothing; a cycle could hang, and three checks had become weaker |
| [A second reading](second-reading.md) | Have someone else read the tests that the fixes changed | 2 of 9 are looser in part |
| [Tests that shrank](shrunken-tests.md) | Read each deleted case of eight tests against the product, and restore what was lost | 3 checks were lost; most had gone with the lambdas |
| [Torture](torture.md) | Judge real processes from outside, in rounds, with an exact check | 300,000 calls are checked in seconds; 12 planted bugs are caught |
| [What torture could not see](torture-blind-spots.md) | Add I/O errors, a hostile client and a tight heap; an inconclusive timing is not a pass | 12 of 13 new faults convict code that had passed an hour |
| [Torture on cores of its own](quiet-torture.md) | Keep its warm-up, though the first round often breaks promise 7 | The wait of 2 s is its own deadline, reached in a queue before the pause |
| [Checking leases independently](checking-leases.md) | Judge jobs by a logbook that each transaction signs, and let no repeat excuse itself | 100,000 jobs took effect once under faults; reading the code found what no run did |
| [Checking transactions](checking-transactions.md) | Give every write a version, so that the serialization graph is known | 11 planted bugs are caught, and two real ones |
| [Pinning the formats](golden-bytes.md) | Explicit codes, scripts of literal bytes, and a data directory of each version | Swapping two operations passed all 747 tests; now 27 of 28 such changes fail |
| [The replan's round trips](replan-round-trips.md) | A plain transaction, and no waiting to save packets while idle | 4.4 round trips, from 8; the rate on one machine fell by a fifth |
| [Four small changes](cheap-steps.md) | Always deliver; box no slot; search the map by halves; carry the milestone in the header | Delivering took p50 from 3.2 ms to 2.1 to 2.6. The rest don't show in time on four nodes |
| [The frames of the new data path](next-frames.md) | A commit is guards and effects, on references leased by the word. The design on paper | A node spends 32 µs on a replan, and a bare program 4 to 6 |
| [A true comparison](true-comparison.md) | One batching driver for every peer, with Valkey added | We had claimed 2.3 times Redis. We are level with it, and do 0.6 times what Valkey does |
| [Delivering, or writing first](deliver-or-write-first.md) | The home delivers remote objects, unless the program keeps all its shards busy on a quick network | On a slow network writing first took 58 ms against 42; at 400 simulated nodes it doubled p99 |
| [Getting the peak rate back](peak-rate.md) | Remove work from the nodes, and make no large arrays under load | Java garbage fell from 57 to 30 MB/s; the rate was not shown to be back |
| [Why the full mix misses 10 ms sooner](full-mix.md) | Change nothing: a hand-off is two commits in a row, so it takes a quicker commit | They are three quarters of its time. Five variants gained nothing, and two unbuilt designs would gain up to 0.5 ms |
| [What a replan costs a shard](shard-cost.md) | Trim each object's work, let a mark make up for long turns, and build no young cycles | With no collector at all the median falls by only a quarter; a hand-off takes 1.1 to 1.2 times a replan, from 1.55 |
| [The benchmark](benchmark.md) | An open loop, in which misses count, audited by sums of fingerprints | The audit takes 64 KB a planner, against 800 MB |
| [Credit](credit.md) | A leader sizes one window for all its programs, and shares it. It replaces the next row | 24 programs at twice a link's capacity get 97% of it, from 1% |
| [Overload](overload.md) | The client holds back new work when a queue stands, and refuses it when that grows | Simulated, at twice the limit: refusals take under 50 ms, and p99 is normal within 5 s. Real runs are mixed |
| [Simulated latency](simulated-latency.md) | Give the simulator's turns a cost, and check it against the real network | See [results/earlier-scaling.md](../results/earlier-scaling.md#a-simulation-of-an-ordinary-network) |
| [A review of the bounds](review-of-the-bounds.md) | Bound a turn by its time, not only by its bytes; fence programs outside cycles too | One burst of 6,400 small writes had stopped each node for 10 to 18 s; now the longest turn is 71 ms |
| [Quick tests](quick-tests.md) | Compile once, and run the suite's parts side by side | It took 32 minutes with four cores busy, and its work is 4 minutes of 32 |

## The code itself

| entry | decision | what decided it |
|---|---|---|
| [Repeated code](repeated-code.md) | Merge only what would have to change together | Most repeated lines are what Java makes us spell out; five pieces of logic were merged |
| [Names and layout](names.md) | Use the field's word, give each class a name of its own, and let tests hold the layout | 55 names were shared by 121 classes, and one write met three called `Batch` |
