# Several loops in a program

**Decision.** A program may have up to 16 loops behind one `Driftwood` and one lease. Each is a whole client, with its own sockets, sessions, pools and roots. A scope stays on one loop, and nothing is done
for a reference that crosses to another: the scope that lent it closes in two steps instead (T6). Loops are added only while the load needs them, and only if `Options.loops` allows it.

**The problem.** One thread did all of a client's work, and ran all its callbacks. A program that needed more had to open several clients, and those can't share a handle, a schema or a collection's cache.
Each also has a lease of its own, and owes each cycle a report.

## A handle that crosses

A thread makes a call in a scope of loop A, with a handle from a scope of loop B, and then closes that scope. With one mailbox, the order of those two was all the proof that was needed. With two, three things go wrong.

1. B may let go before A has taken hold.
2. A may take its instant for a report before it has the reference, and B after it has let go. Neither marks it.
3. The shard lent the object to B's session. B says that it holds it no more, and local collection frees it.

| option | |
|---|---|
| One table of roots for all loops, under a lock | Not built. A replan holds some 25 references, and each would write to memory that all loops share. Each loop's root updates would scan every loop's roots. |
| [On paper](next-frames.md): from its instant, a loop marks all that another hands it, until a second round of messages says that every loop has had its instant. Each crossing is told to the lender, to be exported | Not built. It costs a message to another thread for each crossing, and the commonest handles, a map's branches or an order book, cross in every call. It adds a round to each report, and does not solve the first problem. |
| A count of uses on the lender | Not built. It is two atomic writes for each call, to a line that every thread shares. |
| A program for each loop | Not built. It needs the same rules for crossing, and one could expire without the others. |
| **Mark the scope as lent, and do the work when it closes** | Chosen. |

The mark is a bit for each borrowing loop, which is set once and after that only read. When such a scope closes, the closing passes through each borrower's mailbox, which solves the first problem.
Its own loop then takes its instant, if any loop has been asked, and only then lets go. That is the rule of Chandy and Lamport's snapshot, and solves the second. It exports all that the scope held, which solves the third.
`LentSets` has the steps.

The price is that all of a lent scope's objects wait for a cycle, and not only those that crossed. Scopes that lend are mostly long-lived ones, whose objects are old. The exception is a scope on a further loop that uses a channel.

## What stays on the first loop

The lease, watches, the automatic scope, and all work on channels. A program's sends to a channel have one order, whichever scopes make them, and a thread that closes a scope and receives again must get its released message back first.
So those calls go straight from the caller's thread to the first loop's mailbox. I first meant to pass them on from the scope's own loop, which needs no change to a transaction. But the closing of a scope could then overtake the
acknowledgement that was made just before it.

## Why the default is one loop

The released manual says that futures complete on one thread, and that callbacks run one at a time while none is slow. A program that relied on that would break only under heavy load, which is the worst time to find out.
Spreading only blocking calls would keep most of that promise. But a scope gets its loop before anyone knows how it will be used, and a blocking transaction can chain work to `readAsync`.

## How it is checked

Two seeds in five give each program up to three more loops, some of them slow and some started late. Each call and each kept handle has a scope of its own, so most references cross.
Seeds catch `crossing-not-exported`, `report-of-one-loop` and `loops-share-numbers` at once. They did not catch `lent-set-released-at-once` in 120, since that needs a loop to lag by a whole cycle.
It is scripted in `SeveralLoopsTest`, with `report-without-loop-barrier`, `contact-by-other-loop` and `milestones-per-loop`. The simulator has one thread, so races on memory are left to `ClientLoopsTest` and the benchmark's audit.

## How many loops

Every 50 ms the first loop looks at how busy each has been. Two periods over 80% add a loop, and a second in which one fewer would have been under 70% leaves one idle. New scopes go to the loops in turn, and a sixtieth of them
moves from the busiest to the idlest while those differ by a tenth. **These thresholds are guesses.** A loop that sends small packets looks busy long before it is full, so the length of its turns may be the better signal.

## What has been measured

Planners on cores 8-15 of a quiet machine, against four nodes on 0-7 and its disk, at `a9a4be42`. Each row is one run of `./driftwood bench --plain`, with a `--step` of 4 s at each rate, and no audit. A cell has p99 in ms,
and the busy cores of the nodes and the planners.

| thousands a second | 140 | 240 | 300 | 360 | the most done |
|---|---|---|---|---|--:|
| four planners, one loop each | 5.8; 5.0 + 2.9 | 10.6; 5.8 + 3.2 | 355; 6.8 + 4.0 | 247; 6.2 + 3.8 | 402 |
| four, with a second loop on demand | 7.7; 5.3 + 2.9 | 21; 6.6 + 5.1 | 264; 7.0 + 5.7 | 233; 7.2 + 5.9 | 368 |
| the same, with `--linger-us 600` | 7.2; 4.8 + 2.1 | 13.8; 5.8 + 3.3 | 267; 6.9 + 4.7 | 33; 6.5 + 4.9 | 420 |
| **six, one loop each** | 6.2; 5.3 + 4.3 | 9.4; 6.0 + 3.9 | 14.1; 6.6 + 4.5 | 18.4; 6.2 + 4.5 | 387 |
| the second row with `--blocking` | 6.5; 5.2 + 4.1 | 36; 6.3 + 5.9 | 72; 6.6 + 6.5 | missed | 352 |
| the second row with the full mix | 8.8; 5.4 + 3.4 | 97; 6.8 + 5.6 | 764; 7.4 + 6.5 | missed | 377 |

So the benchmark gives three planners to every four cores. A second loop was its default for a while (8510604f), because where the nodes had time to spare, two planners did 290,000 a second with it and 250,000 without.
It lost: half of the replans are begun on one core and go on on another, and the nodes get twice the packets. Eight planners had [lost already](lingering.md#on-a-quiet-machine).

Loops now linger by what the whole program has in flight, and a quarter of a loop is allowed for the turns that one fewer would save. Otherwise each took many small turns, looked busy, and was never given up. That was not timed alone.

The earlier figures below are from single profiles on five crowded cores,
which three nodes shared with one planner, and can only steer.

- Three loops that were offered 200,000 replans a second, and then 70,000, never caught up: they did 31,000, with no wrong answer. The JVM's one collecting thread took 29% of the planner's time.
  The benchmark now gives a planner as much heap and as many such threads as it has loops. I did not establish that this was the whole cause.
- With futures, at 30,000 a second, a fifth of the loop's time is writing to sockets. The way to and from the loop has no large cost. The largest is `CompletableFuture`'s compare-and-set, at 3%, and then the root sets, at 2%.
  So I made no change there, and did not let calls be their own letters in the mailbox, which would save 24 bytes each.
- With blocking calls, about a tenth of all time goes to waking and parking carriers, and 2% to the stack traces of lost conflicts. Much of the rest looks like cache misses, since a transaction changes cores at every wait.

## At scale

Among hundreds of nodes nothing batches, so a second loop costs the nodes almost no packets. The simulator's planners had one loop, and so showed a limit that a real one need not have. The review of load is now `LoopBalancer`,
which real and embedded clients share, and `simulate --scale --network` lets each planner start a second loop by it. It still leaves out a real loop's lingering, which by arithmetic is none at the first load below, and 0.15 ms at the second.

Simulated, with TLS, cycles back to back and one seed. The right of each cell has [gathered reports](gathered-reports.md) too, which alone take two points off a planner's load.

| `--network ordinary`, and | each loop is busy | p50 / p99, ms | packets for a replan |
|---|---|---|---|
| `--scale 100 --planners 12 --rate 833 --orders 256`: each planner's load at 1,000 nodes | 82% → 52% | 2.9 / 4.2 → 2.8 / 3.8 | 10.1 → 10.2 |
| `--scale 100 --rate 4166 --orders 512`: twice the rate | full → 77% | [26 / 39](seeing-scale.md) → 5.1 / 8.7 to 9.2 | |

At twice the rate the nodes are then 93% busy. The 0.8 s that has the tenfold step in the rate, and the new loops' first sessions, had a p99 of 32 ms. At 200 nodes, with copies at the home as well, the first row is 52% and 2.4 / 3.3.

**The library's default stays one loop,** for the reason above. The benchmark's planners may take a second when they have two cores and `--seeds`. Beside its own four nodes they may not, since that lost.
A higher threshold for loops whose requests share packets would not mend that: a JVM that is still compiling passes any, and two loops at that load never look idle enough to become one. That is from the table above, and was not tried.
