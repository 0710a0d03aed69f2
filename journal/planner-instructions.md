# A planner's replan is mostly instructions

**Decision.** A busy client lingers for up to 1 ms unless its commits hold locks, receives share their requests, and virtual threads' timer has a lookout of its own.
Four small cuts stay. **The aim, 8 µs of a planner for a replan, was missed:** near the cluster's limit it takes 11 to 13, and [timed in turn](#all-together) the plain replan showed no gain.

**The problem.** In a first run, with data in memory, six planners on eight cores seemed full at 320,000 to 350,000 replans a second. [Three](planner-cpu.md) [earlier](client-cost.md) [passes](one-attempt.md) had found a flat profile, and blamed the cache.

## Where the microseconds go

One planner at 50,000 a second, at `4ef5a24c`, by async-profiler on a crowded Xeon of about 2.3 GHz. It sent 0.18 packets for a replan. The floor is the bare program that does the same job in arrays of longs. Only its total was measured, earlier and
saturated, so its column is from reading it.

| | µs | the floor |
|---|--:|---|
| sockets, the kernel and sleeping | 2.5 | the same calls |
| beginning and ending the scope and the attempt, futures and the mailbox | 2.1 | pops an index, and pushes it back |
| sessions: routing, credit, frames, exports and scans of roots | 1.9 | none |
| planning and encoding the commit, with its blanks | 1.6 | six blanks, and 60 stores into the socket's buffer |
| the example's own draws, checks and accounts | 1.5 | one draw and a sum for each object |
| images from records | 1.1 | none |
| records, handles and snapshots from views | 0.8 | none |
| walking the reply, and holding what it names | 0.7 | reads it where it lies |
| first touches after a round trip | 0.5 | four arrays |
| the JVM's compiler and collector | 0.6 | makes no garbage |
| other | 0.5 | |
| | **13.8** | **4.3** |

**What stands in the way.** A throwaway did three steps three times over, at one call site, and timed each pass. By the third, code, branches and data are all at hand. The figures are ns, less the clock's own cost.

| | Xeon: first pass | third | EPYC, overloaded: first | third |
|---|--:|--:|--:|--:|
| decoding and checking six records | 1,140 | 900 | 1,010 | 470 |
| encoding the commit | 950 | 730 | 690 | 360 |
| planning it | 310 | 210 | 170 | 110 |

So on the Xeon three quarters of the time would remain if nothing were ever missed, and on the EPYC half, with up to a thousand replans in flight. The rest is instructions, and no step of the library has a tenth of them. To reach 8, its 8.7 µs would have to
fall to under 3. I saw no way to that which keeps records, handles, futures, and a body that threads may share. Each cut below took about 1%.

In a loop of their own, 4 KB of small objects cost 0.94 µs, and 0.56 in a young generation that fits the cache. An atomic instruction costs 9 ns. A replan has 9 KB, and by counting about 70 of those.

## Each change

Builds took turns of 200 ms on one core of the crowded machine, at 45,000 replans a second with a linger of 0.7 ms, 100 turns each. The figure is the median of the loop's µs for a replan. Each row includes those above it. It is one run, and two JVMs
with the same build can differ by 3%, so only the sum is beyond doubt.

| | µs | |
|---|--:|---|
| before | 16.18 | |
| A record is noted as read inside its decoder's tree of method handles (`a0951591`) | 15.98 | kept. An earlier, shorter run showed nothing |
| Running totals for a commit's new objects, and an insertion sort (`02887f0c`) | 15.79 | kept |
| A list's page is held by its read, with no copy of the handle (`6ec730ad`) | 15.52 | kept |
| A read's root set is made when the reply comes, at its size; a view has one array for all that it has followed (`bb641273`) | 15.29 | kept |

These lost, in shorter runs of the same kind. They were throwaways, and are in no commit.

| | without | with | |
|---|--:|--:|---|
| New handles look their ids up after the commit, so that it need not touch them | 14.74 | 14.62 | It changed 50 uses of a field, and a stale one would have been a wrong answer |
| Planning, encoding and dispatching each go through all of a turn's commits before the next begins | 19.46 | 19.34 | Both were being profiled |
| The JIT's default inlining; far more | 12.18 | 11.84; 12.60 | as before |
| No AVX-512; prefetching 512 bytes ahead of allocation | 13.01 | 12.96; 12.90 | |

**Wrong guess:** that the loop's 200 KB of code was missing the instruction cache, so that doing one stage for a whole batch would pay. The second row and the timed passes both say no.

## The linger

Below saturation packets were a quarter of a planner. Rules were switched from step to step of one run, with steps of 2 s, on an EPYC that ran nothing else. Eight planners ran twice, and data was on disk.

| p50 / p99 in ms, and the planners' busy cores | a quarter of the round trip, up to 0.4 ms | the same, up to 1 ms | two fifths, up to 1 ms |
|---|---|---|---|
| 300,000 a second | 3.9 to 5.9 / 11 to 23; 4.6 to 4.9 | 4.5 to 5.9 / 10 to 62; 4.4 to 4.7 | 4.4, 5.3 / 10, 17; 4.0, 4.1 |
| 360,000 | 9.7, 10.9 / 70, 291; 5.5, 6.0 | 7.1, 12.9 / 29, 232; 4.6, 5.5 | 5.1, 7.1 / 15, 69; 4.2, 4.4 |
| 300,000 from six planners | 5.7 to 15.7 / 34 to 104 | 5.7 to 13.9 / 21 to 136 | 7.3, 11.8 / 27, 156 |

Two fifths would cost callers who wait for quick answers more than [a quarter does](lingering.md). So the rule that was kept lies between the last two: a quarter up to a round trip of 1.6 ms, and half of the rest.
At 100,000 a second, lingering from four requests in flight saved a quarter of the planners' time, but did not lower the median (2.1 to 3.0 ms, against 2.3 to 2.7), and was left out.

**It cost the planning service 5 and 8%,** in two pairs of runs with 1,024 callers on the crowded machine. Its commits take two rounds, and hold locks through each linger. So a program that has lately sent a decision keeps the old limit.
Callers who wait for slow answers, and take no locks, may still lose: that was not timed.

## The full mix

At 80,000 a second the mix cost the planners 8% more than plain replans, and the nodes' applying 31% more, of which a third was leases and acknowledgements.

A busy receiver sent half of its width in leases with each write. The width grew with every message and was halved by every empty answer, a round trip late, so it swung between a backlog and a run of empty leases, each of them logged. Now one request
goes along, for an eighth of the calls that have none (`9f836efa`). The two were switched every 370 ms within one run, on the crowded machine:

| | before | after |
|---|---|---|
| leases for a hand-off | 2.3 to 2.7 | 0.9 to 1.3 |
| a hand-off's p50, ms | 7.7 to 8.8 | 6.7 to 8.0 |
| its p80, which is about the mix's p99 | 11.8 to 18.9 | 9.8 to 14.2 |

On the quiet machine, in steps of 2 s, the mix's p99 did not show it: 15 and 17 ms against 11 and 12 at 200,000, and 17 against 20 at 240,000. That commit also takes the streams out of a sending commit, which were 0.3 µs of the profile.

**What limits the mix** is that one replan in twenty is two writes in a row, so its p99 is the p80 of those. The second is the publishing, which the job asks for.

## Blocking calls

A blocking replan took 28 µs in a profile, half on the loop and half on the carrier, and the same with both on one core. Beyond the futures' work there are about 5 µs of the JDK's, for starting a thread and parking it twice, 2 for waiting and waking, and
0.5 for a conflict's stack trace.

The shared timer changed hands whenever its keeper was answered, and roused every sleeper twice a second. With a lookout of its own (`735bfb19`), a replan took 18.05 µs against 19.18, in one run of 100 turns each. The four cuts above did not show there (18.94 without them).

## All together

`77d659aa` and `4ef5a24c` in turn, on the quiet EPYC, with data on disk. Every audit passed. **The later build also had eight planners in place of six,** which hides what the rest gains by itself.

```sh
./driftwood bench --plain --orders-per-node 100000 --node-cores 0-7 --planner-cores 8-15 --step=rate=180000,warm-up=13,seconds=1 \
    --step=rate={100,300,360,420}000,warm-up=1,seconds=3 --rate 1000 --warm-up 0 --seconds 1
```

| p50 / p99, ms | before | after | the planners' cores, before | after |
|---|---|---|---|---|
| 100,000 | 2.3 / 4.2, 2.2 / 4.0, 1.8 / 3.3 | 2.4 / 6.0, 2.3 / 6.8, 2.4 / 6.4 | 4.3 to 4.8 | 5.3 to 5.6 |
| 300,000 | 4.2 / 8.7, 4.4 / 9.0, 3.5 / 9.0 | 4.7 / 12.0, 3.5 / 9.8, 4.1 / 9.5 | 4.1 to 4.3 | 4.6 to 4.7 |
| 360,000 | 4.9 / 54, 6.3 / 19, 3.9 / 15 | 5.8 / 15, 4.2 / 8.9, 4.5 / 20 | 4.2 to 4.9 | 4.3 to 4.6 |
| 420,000 | 5.9 / 31, 6.1 / 18, 4.2 / 79 | missed, 5.2 / 28, missed | 4.7 to 4.9 | 4.9 to 6.9 |

**A planner on each core lost** (`4ef5a24c`, taken back by `a5bdcf25`). I had chosen it from the linger's runs, which were not in turn and met stalls of the disk. Eight send more packets, and probably suffer from sharing
their one core with the compiler. Six have a fifth of their time to spare at 420,000, so there **the nodes are the limit.** Six planners with the other changes were not timed in turn.

One pair each, with steps of the same kind. Both builds had four blocking planners.

| p99, ms | before | after |
|---|---|---|
| `--blocking` at 240,000, 300,000 and 360,000 | 9.7, 21, 90 | 8.6, 14, 16 |
| the full mix at 200,000, 250,000 and 300,000 | 9.9, 22, 25 | 12, 13, 30 |

Within 10 ms, plain replans reach 300,000 or a little more, blocking ones 240,000 to 300,000, and the mix about 200,000. So blocking calls are near their 85%, which these steps are too coarse to show, and the mix is at about two thirds.
