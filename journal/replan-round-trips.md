# The replan's round trips

**Decision.** The replan is a plain transaction. Whatever saves packets by waiting applies only to a sender that is busy. A nearly idle replan takes
4.4 round trips, where it took 8. The price is not yet paid off: the highest rate on one machine fell by about a fifth.

**The problem.** Between machines a replan took eight round trips, and only with reserved blanks and hand-made batches.
[round-trips.csv](../results/round-trips.csv) and [replan-cost.csv](../results/replan-cost.csv) have the runs.

## The ruler

`--delay` starts a proxy process in front of each node. Netem needs privileges and a kernel that has it. A delay inside the transport would be a switch for
tests in production code. Torture's proxy has two threads for each connection, and sleeps for whole milliseconds. With 1 ms each way, a round trip measures 2.55 to 2.7 ms,
the node's turn included.

The round trip is timed by reading an immutable object. **Wrong guess:** that any small read would do. The old planner showed 4.3 "round trips" of 26.8 ms with a delay of 5,
since on a slow network a confirmed read took two. Against the true 12.6 ms it took 9.1.

## What was in the way

By counting, the median replan is one read of the order, one of remote objects, and a write of two: 4. It is close to 5, since 39% of plans need a second remote read.

- **A far leader confirmed reads itself,** to save a packet, which takes a second round trip. Now a program with fewer than 16 requests in flight asks a follower, as on a quick network.
- **Pools of blanks were given up after a second.** One that is wanted again is now kept for four times that gap, up to a minute. A program that used blanks once still lets go at once.
  Keeping them all for a minute would have left garbage behind every short task.
- With those two changed, a replan took 5.0. **An entry waited for the one before it,** for up to a round trip, and deliveries had added entries. A leader now has
  a token bucket (`SendSpacing`): three entries may go close together, and a busy leader keeps its old pace. Nor does an idle program space its frames. Then it took 4.4, though with another delay and machine.

The first two were not measured singly, and none was measured under load on a large cluster.

## The rate on one machine

Three searches found 85,000 (on a disturbed host), 162,500 and 162,500, against 162,500, 202,000 and 240,000. Side by side at a fixed rate, planners cost what they did,
and nodes 5 to 8% more. A conflict no longer makes a stack trace, since a quarter of replans meet one; that was done before measuring.

The nodes' profile is flat. These were the leads, which [peak-rate.md](peak-rate.md) follows up:

- The commit validates the order's place in its page, which is one more cache miss on each member that `Prefetcher` does not hide: about 3% of the samples.
- Every remote object takes a blank, even one that only its own shard points to. The old planner allocated those directly.
- The collector took 0.066 of a core on each node, against 0.046, and one probe at 170,000 failed on stored objects and not on latency.

The same comparison also spans new checks in the heap and the routing layer, so the transaction's own share is not known.
