# Raft as a module

**Decision.** Raft and its storage are a Maven module that knows nothing of shards. A member is in one of three roles, each a class;
each message is a class; and one package names MicroRaft. All of 3,000 seeds delivered the same frames at the same times before and after.

## The problem

Knowing Raft was no help in reading ours. Progress was `Feed`, with eight booleans. `Follower` existed on the leader too, and a
member's role was which of three fields were null. Messages were read in place, as in `feed.refused(in.i64(), in.i64(), in.i64())`.
Ten classes formed one cycle, since each held the `Member` that held it. And five files named MicroRaft, on whose `impl` classes we rely
with nothing to say when a release changes them.

## Choices

| question | chosen | why not the other |
|---|---|---|
| which roles | `Recovering`, `Follower`, `Leader`, with what they share in `RaftPeer` | A `Candidate` class would be empty: MicroRaft counts the votes, and keeps that state. |
| records or flyweights for messages | flyweights for the four that each write or read meets, records for the rest | Records go through one call that sends all kinds, where escape analysis can't be counted on. |
| the cycle | roles get a `MemberContext`, and lower packages only the log, the sender and the clock | An interface on `Member` would have hidden the cycle and kept it. |
| "the directory has no preferred leader" | `StateMachine.prefersFirstNode` | A field of the placement would have changed the wire. |
| sharing `MemoryDisk` with core's tests | a test jar | It has a switch that fails reads, which does not belong in what is shipped. |

Storage's cycle of ten came from one line: its smallest class took `Storage`'s logger.

## How we know that nothing changed

The simulator hashes every frame that it delivers, with its time. That is a far finer check than a seed's verdict, and it shaped the work:
a leader that gets an append of a later term still handles it first and changes role afterwards, since the other order sends other redirects.

`MicroRaftContractTest` has a test for each thing that `Consensus` relies on. `ExtendTest` gives two members the same 120,000 random steps,
and lets only one take the short cut past MicroRaft's handler. They never differed. Nine parts of the short cut were taken out in turn, and
the test caught eight. The ninth asks that the member be a follower, which is implied by its having another for its leader.

One mistake was caught late. The move left the new jar out of those that a node loads ahead of time, so a first failover would have stalled.
No test saw that; the new rule that only one package names MicroRaft happened to point at the list.
