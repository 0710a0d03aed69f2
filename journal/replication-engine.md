# The replication engine

**Decision.** MicroRaft 0.9, pinned, decides votes and log matching, and [at first](java-garbage.md) commitment. Pacing, timers, reads, checkpoints
and the order of membership changes are ours. SOFAJRaft is the fallback.

## The problem

A node has about a dozen groups on one thread, one shared log and a 128 MB heap, and must run unchanged in a
deterministic simulator. A paused node must cost the others next to nothing.

A primary with one backup was dropped on paper. It can't acknowledge with one copy, so each pause stalls writes for a
whole new copy. Also dropped on paper: BookKeeper (it needs a metadata store and outside elections), Aeron Cluster (no
dynamic join any more), Kafka's raft (no read index in the version read) and jgroups-raft (tied to JGroups' views).

## Three libraries, measured

Throwaway programs, not kept here, ran four groups with 2 KB entries and fsync on three 2-core VMs (JDK 25, ZGC).
Most figures are single runs, and Ratis was barely tuned. Latencies are p50/p99/max in ms. CPU is the processes' µs for
one entry, over all three members.

| engine | latency at 4,000/s | CPU | most entries/s | CPU then | threads |
|---|---|---|---|---|---|
| a bare pipelined loop, no consensus | 2.4/15/23 | 237 | 59,000 | 22 | 25 |
| MicroRaft 0.9 | 3.3/6.1/21 | 236 | 42,000 | 23 | 25 |
| MicroRaft, third member lazy | 4.4/9.6/20 | 211 | 42,000 | 25 | 25 |
| SOFAJRaft 1.4.1, on a shared log | 3.1/23/41 | 484 | 35,000 | 70 | 147-172 |
| SOFAJRaft, on RocksDB | 12/41/358 | 711 | 24,000 | 153 | 136-182 |
| Ratis 3.3.0 (reached only 82% of the load) | 240/1454/1754 | 1033 | 4,900 | 681 | 138-194 |

Counting the whole machine, the lazy third member cut CPU from 497 to 382 µs.

| longest gap in writes, ms | MicroRaft | SOFAJRaft | Ratis |
|---|---|---|---|
| a follower paused for 10 s | 9-11 (lazy: 13-27) | 28-39 | 126-1,820 |
| the leader paused for 10 s | 344-364 | 427-492 | 960-1,049 |

Only MicroRaft takes our executor, clock and randomness, and has no threads of its own. That decided it.

## What a first simulation found in MicroRaft

| finding | seeds | what we do |
|---|---|---|
| with an asynchronous `flush`, it counts the leader's copy too early | 126 of 300 diverged | drop its flush task, and tell it what is durable |
| an identity reused after a lost disk, with a leader that rewinds | 120 of 300 diverged | [a new identity](restart-safety.md) |
| it ignores the term of a refused pre-vote | 4 of 300 never elected | adopt that term |
| removing the target of a hand-over throws | 9 of 300 | our own hand-over, never during a change |
| its lease reads were stale | 100 of 100 | never used |

## How much of it we use

The plan was to run all of MicroRaft and correct it from outside: a clock running 20 times fast, delayed
acknowledgements to make a member lazy, snapshots that are handles. Reading its source against our needs showed that
the corrections would be longer than the parts that they corrected. This was reasoning; the other way was not built.

- **Appends.** It sends one at a time, bounded by count and not bytes, and keeps every entry as an object until a
  snapshot. Any append that is true of the leader's log is safe, so `Progress` builds them from our log and MicroRaft takes
  only the answers. It keeps about a thousand entries, without their bytes. Later, a follower's ordinary append stopped going through its
  handler, which made over half of a node's Java garbage ([stalls.md](stalls.md#third-look-follow-the-slow-probe)). Any other append still does.
- **Timers.** Its heartbeats are in whole seconds, and it can't tell its own pause from its leader's. We drop its
  timers and call `preCandidate` ourselves. Its clock moves only to end a follower's loyalty.
- **Reads.** Its confirmations ride on appends, and so would wait for a sync. Ours are answered from memory.
- **Applying.** It applies all that is committed at once, and swallows what the state machine throws. We apply in
  slices, outside it.
- **Membership.** It assumes at most one uncommitted change, which a level-up can break. It ends a member that applies
  its own removal, even in replay. With four voters it commits on two. So a roster is an ordinary entry, and
  `Consensus` tells it the latest. The leader keeps to Raft's rule: one voter at a time, each change committed before
  the next, and none before an entry of its own term.

The price is that `Consensus` calls public methods of MicroRaft's `impl` classes, so a new version needs reading, and
that more of the protocol is ours to get right. The tests are the guard.

## Eager and lazy followers

This now holds only on a slow network: see [third-member.md](third-member.md).

The leader sends at once only to as many followers as a majority needs. If an entry or a probe has waited twice as long
as the quickest follower usually takes (at least 2 ms, at most 10), it asks the others too, and one that answers first
becomes eager. Swapping whenever the lazy one happened to win was rejected: groups with the same partners would stop
sharing packets and syncs.

Measured on the test cluster of `ReplicationTest`, with a made-up clock, 0.1 to 0.3 ms each way and 0.2 ms syncs; 300
seeds each. Writes come up to 8 ms apart, so 8 is the floor.

| longest gap in writes, ms | median | p99 | max |
|---|---|---|---|
| the eager follower pauses | 8 | 10 | 11 |
| the leader hands over | 8 | 16 | 17 |
| the leader's process is killed | 9 | 13 | 14 |
| the leader pauses | 306 | 311 | 312 |

Two wrong guesses. A broken connection was taken to be the last news of a leader; but its last append can arrive
afterwards, and then the follower waited the whole timeout (285 ms, in the worst of those seeds). And a follower's silence
was taken to mean that it was gone; with syncs of 700 ms, every leader stepped down before its first acknowledgement
came. A leader now probes a silent follower, which answers without its disk.
