# The simulator

**Decision.** Run the production nodes and the public client in one thread, in virtual time, with faults aimed at messages
and an oracle that sees the whole heap. It caught all 25 planted bugs within 1,425 seeds.

**The problem.** The collector's races need several rare things within a few milliseconds, and real processes can neither
aim at them nor repeat them. The design had been checked only as a model, in which a commit is one step.

## Choices

- **Production code, public client.** Only the loop, the network and the disk are replaced. Three of the first four bugs
  that it found were in the client, which a workload that wrote frames itself would have missed.
- **Ghosts, not members, are the truth.** At any instant some members are behind or dead. One extra copy of each shard
  applies every entry when any member first does. It shares the shard's code, so the registers and channels are also
  judged from outside, by their histories.
- **The workload keeps its own books.** Asking the library what it holds would hide the bug of not holding. The price:
  the library's stock of blanks is invisible, so objects without references are exempt from the three-cycle bound until
  the programs have closed.
- **Replies are checked when they arrive**, not while they travel. It catches the same bugs a moment later, and the
  oracle needs no knowledge of frames.
- **Ambush.** A cycle is over in tens of milliseconds and most of a run is idle. So faults wait for a message and fall on
  its sender or receiver, and programs burst when they are asked for their roots. Purely random timing was not measured.
- **A harsher network than TCP.** Frames are repeated, reordered, and delivered to a later process at the same address.

## Planted bugs

All are caught. Of the first 20, 19 were on the first try, within 1,500 seeds; the slowest were a missing pin at a migration's
destination (seed 1,319), a stale read (1,175), old objects not seeded (399) and one-round termination (294). The missing
pin at the source was not, because the program that asks for a move holds the object until the move is over. A fault now
holds up every move and closes the programs, and that caught it three times in 564 seeds.

## Transactions

- **One search, over several cells.** A check of dependencies between versions, as in Elle, takes polynomial time, but needs every value
  to be new. With new values a second reading without locks is correct, so it could not see X8's bug. The registers' search now takes any state, and one
  of the two ledgers holds only 0 and 1. Each attempt is a call of its own, and at most 7 writes are unanswered at once.
- **What an attempt holds is excused, not trusted.** The books can't see an attempt let go. So what an open transaction has read or made is not counted
  as garbage, and is not a root either: were it freed too soon, that would show when the commit stored it. While a shard is absent a failed attempt is
  excused too, since a request that has left for that shard is never resolved (T1).
- **The oracle takes the outbox's pins from the shadows**, which share the shard's code. A bug that loses a pin hides it from both. It is caught
  when the delivery or the abort puts the reference back into a field.
- **Two faults were made for two rules.** Ambushes alone caught neither the barrier at the end of transit nor Q3's acknowledgement in 300 seeds. One fault now holds
  a delivery until TRACE and then holds TRACE back from its source. Another leaves an absent shard nothing but its deliveries.
- **Three bugs are left to scripts** (`tools/bugs/scripted`). The barrier on a spent before-image needs an abort between two slices of a mark. The barrier on what an abort
  overwrites needs an unlogged mark, the abort and a failover in one mark. Neither was tried with seeds. A shared lock on a frozen object needs the move to
  end, and a write to land, between the rounds, and survived 300.
- **One clause is needless for safety**: that *applying* an absent shard's delivery is contact (Q3). It survived 300 seeds, and we think that none can show it. The absent shard can
  name a post-outage object only if a present party told it of one, by a write, a migration or a delivery. That party holds the object until it is answered, and
  forgets the boundary before it lets go. Pre-outage objects are all roots. The line stays, since it costs nothing and keeps Q3 free of exceptions.
  For a like reason no bug is planted in the export of a posted blank: whatever points to the blank exports it too, and otherwise it is garbage.

At fea280c, 40 of the 51 planted bugs were run and 36 caught, the slowest at seed 443. The other 11, all of transactions, had been caught a few commits
earlier, the slowest at seed 279. Four survived seeds 1 to 620, where the run was stopped for want of time: `contact-at-program`, `no-source-pin`,
`pre-outage-not-traced` and `contact-at-acknowledgement`. The last falls at seed 218 with `--faults group-outage`. Whether transactions have crowded out the
races of the first three is not known.

## Mistakes in the simulator itself

- The search for a linearization took minutes on a few seeds, trying every subset of overlapping reads. A read that fits
  now goes at once.
- A bound on `owed` of 6 was below the 8 named roots, so no cycle could ever complete. It is 10. When that starved
  cycles under load (one seed in 60,000) we blamed the simulator, and let those seeds stop their load. That was wrong: the
  same could happen at full size. The check is as it was before, and the collector has G9 (see `bugs.md`).
- A node that was gone for good counted as replaced while it had no member yet. In seed 14858 at 983c063 the directory,
  which had not missed it, then placed three new shards on it, and the storm cut all power. That takes an operator (R4), which
  only `lost-majority` supplies. The storm now also waits until the coordinator knows that the node is dead. No fault aims at
  forcing on a shard that was founded with a member already gone.
- The operator gave `undrain` once, and it could be lost. A lost node was not replaced when the rest had no room.
- Partial cycles were counted against old garbage, when a dead program's request to join arrived late. And full cycles
  were not counted as progress when a late eviction had ended a clean outage.
- Three times the check of garbage saw less than it needed to: an object in a reply on its way, a horizon's old objects
  noted too early, and what a stuck read of a path holds (see `bugs.md` and `outages.md`).

## Long runs

Any change to the code deals every seed afresh, so each run is new evidence. Some were stopped for a newer commit.
They are all in [results/simulator.csv](../results/simulator.csv), with the seeds that failed.

The run for f50593a was built from ec80717, which differs in one test of torture. In seed 90773 a read of a path waited
1.8 s for the absent shard, and held an object whose last edge was cut meanwhile. The workload's books don't show that.
With the half cut's rule for open reads, the same run passes, and the object is freed once the read and the outage are over.
That rule came in fcf995d. A leak planted in partial cycles failed 26 of 300 seeds, with it and without.

In seed 40540 at 8a6a34f, `exists` found an object 130 ms after a follower had freed it. The leader had committed that sweep, but was waiting for its disk to
read the entry back, having 1 KB of log in memory. No program can read an object from a follower, and the sweep had been acknowledged to nobody, so the answer was
linearizable. The check had dated a free from the first member to apply it. It now does so from the first turn that a leader ends without the object, or the first
answer that it is gone. A planted `exists` that overlooks frees failed 92 of 300 seeds under either rule, and the planted stale read 139.
The review found one gap: a leader that frees an object and steps down in the same turn did not count until its successor's first turn. It now counts from the end of that turn, which only makes the rule stricter.

That rule came in eecc663. Between 8a6a34f and ae5b104 only it and the heap's layout changed, which no schedule depends on, so the last run repeats the one before and is not new evidence.

At a2be8da `tools/plant-bugs` caught 25 of 25, the slowest at seed 1,425. One is new (`no-relay`), and two were rewritten to plant the same bugs
in the code that now takes roots in slices (`old-not-seeded`, `nothing-exported-after-failover`).

At ae5b104 `tools/plant-bugs` caught 24 of 24, and `.ci/run` passed. With `--torture` it caught 7 of 8. All these shared seven cores with the seeds. The spin of 8 ms needs
eight idle ones: its calm spell was inconclusive, and the run ended on a violation of promise 7 instead. On the same full cores the short torture in `.ci/run` reported a probe that
waited 106 ms too long, which that test allows on an unsteady machine.

Faults at random seldom make a stale read: the planted one survived to seed 1,364, and three planted in vouching were not
caught in 2,000 seeds. With the scene `deposed-leader`, it and two of those fall within 33 seeds. The third, a vouch from a
member that the leader did not name, has only `ClientReadQuorumTest`.

## Cost

A seed is about 11 virtual seconds and 64,000 events. The profile is flat and mostly production code: heartbeats, turns
and replication.

## Scale

Measured in the simulator, one seed each: production's settings, one shard led by each node, 0.1 to 0.4 ms of latency, 0.3
planners for each node, 2,083 replan-like jobs a second for each node, about 400 objects for each node. Work takes no
virtual time. Counts are of both directions, as median / busiest other node / coordinator.

| nodes | forms in | idle packets/s | packets for each replan | messages for each cycle | cycle | connections |
|---|---|---|---|---|---|---|
| 10 | 1.5 s | 108 / 125 / 279 | 16.5 / 17.8 / 15.3 | 82 / 86 / 216 | 24 ms | 21 / 21 / 22 |
| 100 | 1.5 s | 106 / 128 / 725 | 18.8 / 25.7 / 26.4 | 208 / 278 / 508 | 44 ms | 153 / 195 / 229 |
| 400 | 3.0 s | 103 / 120 / 831 | 18.1 / 26.4 / 20.6 | 242 / 358 / 926 | 50 ms | 241 / 580 / 919 |
| 1,000 | 18.8 s | 92 / 107 / 772 | 16.2 / 22.9 / 16.4 | 254 / 412 / 1,512 | 52 ms | 167 / 1,211 / 2,299 |

The median node's share does not grow. The coordinator's idle traffic levels off, but its messages for each cycle grow
with the planners, whom it asks one by one, and it ends up connected to every node both ways. With so few objects a node
has marks for only some of the shards; with a full heap it would have them for all, so these are lower bounds for marks
and connections. At every size the heap was exact three cycles after the coordinator was killed and a tenth of the nodes
were cut off.
