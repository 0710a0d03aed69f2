# Reading a plan that lies on several shards

**Decision.** One operation carries a whole path, lists and chains included. A stretch that is all immutable is not confirmed (I2). On a slow
network the nodes pass such stretches on to each other (I4), unless the program is busy. Otherwise the program follows them itself.

**The problem.** A plan is six objects with 30% of their links remote, so a replan began with up to four reads in sequence, and on a slow network
each could take two round trips. A long route could only be a chain, which takes a round at every crossing.

## Followed by the program, or passed on by the nodes

The program's way crosses the network twice for each shard. Passed on, it is once, and once more at the end. Both were built and run in turn
([every run](../results/crossing-reads.csv)). The machine had 32 cores and a load average of 40 to 190, so **these figures are weak**: the delay of 1 ms each way
was measured as a round trip of 3 to 63 ms.

| the replan | by the program | by the nodes |
|---|---|---|
| 8 nodes, `--delay 1`, 200/s: p50 in round trips, three pairs | 4.9, 5.7, 6.2 | 4.0, 4.8, 4.9 |
| the same in five earlier runs, at a load of 113 to 166 | 5.5, 5.0, 5.9 | 5.3, 4.5 |
| the same at 3,000/s, one pair | 4.6 | 4.8 |
| 4 nodes, no delay, 10,000/s, the only quiet pair: p50 | 2.8 ms | 2.2 ms |
| its server CPU and packets for each replan | 296 µs, 7.7 | 334 µs, 8.6 |

An idle program on a slow network gains about one round trip. A busy one gained nothing. On a quick network we had expected passing on to lose outright,
and it was quicker, but it took an eighth more CPU and packets, which is what limits the rate there. So `Dispatcher.isWorthPassingOn` asks for a far shard and
a program with under 16 requests in flight. Neither way is removed. It has not been measured between real machines.

The hard part was expected to be the collector, since the second shard's answer belongs to no frame of the program's. Keeping it to immutable stretches
removed most of that. Such an answer is right at any time, so the program can treat it as a cached reply to the request that it was about to make, found by
that request's own bytes. There is no token, no acknowledgement and no order to keep. Only the loan remained, and the shard exports instead.

## Which reads go unconfirmed

We first meant any stretch that *starts* at an immutable object to go unconfirmed, with its mutable objects fetched afterwards. But then two mutable objects
of one shard would be read at different instants, and a stretch that needed confirming anyway would take a round more. So the hint is given only if all
that lies below is immutable. The two kinds of frame leave in one packet. With the hint turned off, the quiet run took 312 µs of server CPU against 296, which is within the noise.

## Lists

| option | |
|---|---|
| The elements inside the record's own object | No second object, but a field added later would collide with them, and setting a list would need an operation that shifts fields, in the shard and in every transaction's copy. Not built. |
| **An immutable object beside the record's** | Chosen. A shard needs to know nothing of lists. |

Its price is that a read must name the list's field, which it can't for a handle of several possible types, or for a message. Those lists are read in a second
round. That is always right, because a list never changes.

A flat `FOLLOW` for each edge could not say "every element", since the program doesn't know how many there are. The path now travels whole, and the prefetcher got simpler for it.
A transaction that reads its own changes used to patch the tree edge by edge. It now walks the path itself and reads whatever it lacks, which serves all three kinds of edge.

## What the simulator catches

A mutable object shown without confirmation is caught at seed 5 as a read's target, and at seed 27 at the end of an edge. Three more planted bugs survived 500 seeds each: an
unconfirmed "freed", an unconfirmed answer that is not lent, and a passed one that is not exported. `UnconfirmedReadsTest` scripts those.
