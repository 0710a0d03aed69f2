# Deliveries wait for an entry

**Decision.** A shard holds a delivery of new objects for up to 2 ms, until it has something else to log. A decision goes at once, and so does everything for 10 ms after a call has met a blank.

**The problem.** Among many nodes a shard is seldom busy, so most deliveries had an entry to themselves. Each such entry is four packets and three syncs.

Simulated, with `simulate --scale 40 --network ordinary --millis 200`, one seed, and this change alone:

| | packets for a replan | at a tenth of the load | the nodes' loops | p50 / p99 in ms |
|---|--:|--:|--:|---|
| at once | 18.4 | 28.7 | 71% | 2.87 / 5.16 |
| riding | 16.5 | 25.7 | 63% | 2.80 / 5.07 |

A busy shard always has an entry, so it gains nothing and loses nothing.

**Why at the receiver.** Only it knows when it has an entry. The sender already waits for each acknowledgement, so its frames grow by themselves.

**Why readers don't mind.** They take an immutable object from the home's outbox (X4). A mutable one they must wait for, and then the receiver hurries. It hurries for a time, and not for one frame,
because the object may be in a frame that the sender is still holding.
