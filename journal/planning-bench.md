# The planning service in the bench

**Decision.** `./driftwood planning` runs a service that is written as the manual suggests, and `compare --planning` runs it on Valkey. **The baseline is `4171a986`,** which is `d0293a16` with only this bench and [the steadier search](steady-search.md) added.

**The problem.** The bench's replan swaps one pointer. A service with indexed orders and shared voyages, written independently, committed 10 to 18 times fewer. Nothing in the repository showed that, so nothing could show it mended.

## Choices

- **A command of its own, and not a step of `bench`.** A step needs the million orders of the main run, and its planners keep to futures and an open loop. The service is one process with blocking calls, as a user's would be.
- **One data set, load and audit for both systems,** behind `PlanningStore`. The audit's expectations come from the seed and the acknowledgements, since stored data that is compared only with itself passes when a whole commit is lost.
- **Some voyages are cancelled or full from the start.** Otherwise a system that skipped both checks would pass. They decline 0.6% of uniform replans.
- **The choice is checked before the load,** one call at a time. Under load nobody can say which voyages were the emptiest.
- **Each voyage's capacity follows its first bookings,** so that with `--voyage-zipf` the popular ones are contended and not merely full.
- **The reads that need less than a transaction gives were all in `Lookahead`,** until [`peek` and `expect`](peek-and-expect.md) replaced it. The optimiser reads the orders that it moves again, so it stays right when its survey is no longer validated.
- The three reads of `cancelled` go out together, so that the baseline is not slowed by round trips that a user could avoid.
- **A limit.** The audit sees an index through searches. It searches a voyage in a transaction, which may not pass over a stale entry, unless the voyage has over 2,000 slots booked.

## Driving Valkey

A script is atomic on one server only, so four primaries, as the plain replan has, can't do this job. One thread sets the pace, so the script makes as few commands as it can: packed strings for `MGET` and `MSET`, values changed in place, and a whole batch in one call.
The independent service had an asynchronous replica. Here a replan waits for the replica, as in the rest of `compare`, since Driftwood's waits for two disks.

Indexed replans a second with 256 and with 1,024 callers, in single runs of 2 s on four cores of a busy Xeon, so differences under a fifth mean little:

| batches in flight | synced | no disk |
|--:|---|---|
| 1 | 5,800; 5,700 | 7,100; 7,600 |
| 2 | 7,200; 8,800 | 10,700; 11,200 |
| **3** | 8,900; 10,800 | 15,900; 12,100 |
| 4 | 9,400; 9,900 | not kept |

With one batch, the primary rests while the replica works. With three, choosing did 6,300 and 7,400 synced, and 10,800 and 9,600 with no disk.
The script took 64 µs for a replan there, four times what I had guessed. A profile was flat: look-ups in hash tables came first, and Lua's interpreter had 3.5%. Not tried: I/O threads, and Valkey's functions in place of a script.

The audit's first reader made one round trip for each order, and took a minute. Its threads now share a pipeline, and take 7 s.

## The baseline

Three runs on a quiet EPYC, with four nodes on eight cores ([planning.csv](../results/planning.csv)). Keys were uniform.

| job | commits a second | requests for each | p99, ms |
|---|---|---|---|
| indexed, 256 callers | 13,800, 14,600, 13,500 | 18.6 to 18.8 | 32 to 36 |
| indexed, 1,024 callers | 16,700, 17,800, 17,500 | 18.8 to 18.9 | 95 to 109 |
| choosing, 256 callers | 731, 722, 728 | 207 to 221 | 900 to 1,010 |
| 1,000 a second beside the optimiser, which committed 0 of 6 | | | 485 to 489, against 6.2 to 7.4 alone |

Valkey ran in turn with these, but a filter on the output threw its lines away. So its only recorded figures are from four cores of the busy Xeon, in one run in turn with three nodes:

| commits a second, at the better of 256 and 1,024 callers | Driftwood | Valkey, synced | Valkey, no disk |
|---|--:|--:|--:|
| indexed | 2,566 | 8,970 | 12,060 |
| choosing | 186 | 7,693 | 12,942 |

Those cores favour Valkey, which can use only one for its primary however many there are.
