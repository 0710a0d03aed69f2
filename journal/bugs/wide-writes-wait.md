# wide-writes-wait: writes that cut very many references wait for the collector

**Status.** Fixed.

**Found by** an independent check, which compared the limits of guarantee 5 with the promise.

**How it showed.** These are the remains of [shuffled-wide-object](shuffled-wide-object.md) and [wide-barrier](wide-barrier.md). During a mark, a program that had cut over half a million references had its next wide write held back, for up to 1.5 s. And the first such write in a node's life took 11 to 16 ms.

**Cause.** The barrier's queue has a bound, and a cycle that overflows it is lost. G9 held writers back from a quarter of it, since it did not know what the writes on their way through the log would add. Every rewrite of an object
filled the queue again, though after TRACE a mark needs only one of its images. The first write runs interpreted code.

**Fix.** In three parts.

- A leader keeps room for the floods that it has proposed, and holds one back only if it would take the queue past seven eighths. That is 1.8 million references, against 0.5. The queue is sent in batches of an eighth, so room comes back sooner.
- Rule G16, from protocol 11. After TRACE, a write that cuts an eighth of a wide object has the barrier queue the rest of that image too, and count the object as finished. Later writes to it cost nothing, so a program that keeps rewriting
  its arrays never waits. This is the object-remembering barrier of Levanoni and Petrank, for wide objects only. The tracer must then skip the object: what it marked from a later image would be in no log (G8).
- A node runs the barrier on a heap of its own as it starts, and from protocol 11 a write compares for 1,024 steps, not 8,192. Neither was enough alone, since the JVM throws compiled code away at the first branch that the warm-up has not taken.

Milliseconds of processor time for a new JVM's first write that replaces 262,143 references, in a harness on a crowded machine, where later ones take 2.5:

| | |
|---|---|
| before | 19.5, 19.2, 14.6 |
| the warm-up alone | 10.8, 11.1, 12.5 |
| fewer steps alone | 13.9, 12.2 |
| both | 5.0, 4.7 |

**What is left.** Writes that cut over 1.8 million references faster than the other shards take their marks still wait, if that is before TRACE or in distinct objects. Guarantee 5 names it as an overload. Such a writer must wait, or cost the cycle,
or take memory without bound. A queue off the Java heap, charged to the shard, would move the line to the shard's free room, and was not built. The first write was not timed on a real node.

**Tests.** `FloodedSatbQueueTest`, and two of `MarkOutlivesLeaderTest`. Those of the first that need a writer to be held now fill the queue with nine writes, where three did. Planted bugs: `finished-without-kept-refs`, which seed 20 catches,
`spared-object-scanned` and `finished-before-trace`.

**Cost.** A write that changes over about 500 scattered fields of one object, not 4,000, counts as cutting all that follow. A node's start takes about 0.1 s more of a background thread.
