# Handles and roots

**Decision.** Only the client's loop records what a program holds. Calls, copies and closes reach it through one queue, so it
has an exact instant without stopping any thread.

## The problem

Twice, the collector needs to know exactly what a program holds at one instant: for its report in a global mark (G2),
and for the notice that ends a shard's loans (L2). The program's threads may not be stopped for it, a program may hold
a million handles, and a replan acquires and drops about 30 in a few milliseconds, tens of thousands of times a second.
A handle that is missed is a live object freed.

## Who keeps the record

These were weighed by reasoning. Only the last was built.

| option | why not |
|---|---|
| a shared table from reference to count | two contended updates for each handle, and still no instant: a handle copied from a part that the scan has not reached to one that it has passed is missed |
| only the JVM's collector (a `Cleaner` for each handle) | release waits for a JVM collection, so "gone within three cycles" would depend on the size of the program's heap |
| each scope keeps its own list, under a lock | an exact snapshot needs every lock at once, or a barrier on each copy |
| **the loop keeps the record, and everything reaches it through one queue** | chosen |

References only ever come from replies, and the loop reads the replies. So it appends them to the scope's `long[]`
(`RootSet`), with no lock, and a `Ref` is only a number and a pointer to its scope, made when someone asks for it. Calls,
copies and closes all go through one queue (`Mailbox`), and their order in it is their order in time. Three races are
left, and each is closed in one place:

- A scope closes on one thread while another makes a call with one of its handles. The caller's check is only a
  courtesy. The loop checks again when the call reaches it (`Call.run`), and from then on the request holds its own
  references (T1).
- The same, with a copy to another scope, which has no future to fail. A close sets its flag before it joins the queue,
  and a copy looks at the flag after it has joined (`Owner.copy`).
- A handle is copied to a scope that the scan has passed, and its old scope closes before the scan gets there. What is
  released ahead of a scan stays listed until the scan has passed (`Roots`). This is the heap's own snapshot barrier, a
  scope at a time. A scan does 2,048 references in a turn. (At 8,192, a report of a million handles took 123 turns
  of 0.15 to 0.3 ms of CPU on average, but up to 1.2 ms, and 4.8 ms before the JVM had compiled it.)

Calls made on the loop go through the queue as well, though they could skip it: a direct close could overtake a queued
call that uses the scope. It costs one uncontended compare-and-set.

Handles that the JVM releases are the same thing with a scope for each handle. They are there for convenience, and
nothing in the library depends on them.

The price is that a scope only grows. A filter drops recent repeats, so polling a few objects is harmless, but a scope
that walks the whole heap holds the whole heap until it closes.

## What else is held

A request, until it is resolved, whatever its caller does. The pools of blank objects, which are given up after about a
second without use, so that counts drain exactly. A message that was taken for a receiver who had gone, until the
program's next receive. Location hints are not held, so "freed" at a hint sends the request back to the object's home.

## Notices

One scan serves every shard that is due: after 256 requests, at most ten times a second, and otherwise after half a
second if anything has changed. The notice then waits up to 300 ms for a frame to travel with. A scan is followed by a
microsecond's rest for each reference that it saw, so a million handles slow the notices and not the calls.

An export is listed once, through a filter, and not at all for a shard that has never answered this program: such a
reference came by way of another shard, and whoever first stored it there answers for it.

**A wrong guess.** To empty a filling list of exports without a scan, the first version sent a notice that resolved
nothing and held nothing, on the theory that it could end no loan. But a shard replaces its held list with each notice,
so that would have dropped objects still in hand. It was found by reading the shard's side before the two first ran
together. The early notice now repeats the previous one's list.

## Finding a leader

Resending requests to each member in turn would make writes "unknown" that could have been refused, and would resend
whole frames to find out one bit. Instead, after 50 ms of silence (three round trips, up to 300 ms, on a slow network),
a lane stops sending and asks every member with an empty READ, every 20 ms at first. An empty READ carries no
reference, so it also leaves a horizon unbroken (Q3). So does giving up a read, which leaves nothing at a shard.

Measured once each, with 4 nodes and 200 replans in flight on a machine with more work than cores: the longest whole
replan took 358 ms when a node that led a shard and the directory was paused, and 102 ms when a leader was killed.

## Order on a channel

One send at a time would keep order through any retry, and allow a few hundred messages a second. Merging queued sends
into one request would add up to a round trip to each hand-off. So sends are pipelined, since a lane's writes run in
order, and only a refusal makes the rest wait (`Outbox`). The cost: if a later message has already got in, the earlier
one is refused rather than delivered late. That takes a full channel or a full heap.

## Speed

A closed loop of replans (a path read, six reserved objects filled in one batch for each shard, one compare-and-set),
1,000 in flight and all driven from the client's loop, against 4 nodes: 49,000 to 74,000 a second once warm, at 12 to
15 µs of that thread's time each, the workload's own code included. The machine was overloaded, so take these as rough.
The profile was flat: nothing over 7%. Keeping an offset for each reference in a request, instead of a copy, and
growing hands in smaller steps, cut allocation from 8.0 to 7.4 KB a replan.

With the freight planner, which blocks a virtual thread for each replan, the loop was 28% of the planner's CPU samples,
and a fifth of that was waking those threads. Boxing the keys of location hints was 5% of the loop, since the hottest
objects are the ones that have migrated; they are now in a table of longs.

Windows of 1 READ and 2 WRITE frames for each shard sent a third as many packets as 8 and 16, but the machine was too
loaded for the latencies of those runs to mean anything. [planner-cpu.md](planner-cpu.md) takes it from there.
