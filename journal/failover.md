# What calls wait for when a node is paused or replaced

**Decision.** Keep the election's timeout at 300 ms, and remove the waits that came on top of it: the longest call under a
pause went from 1,205 ms to 482. Feed a new member its backlog at 33 MB/s.

## A pause

**The problem.** With one node paused, torture's longest wait was 480 to 580 ms, and once 908. The election's timeout is
300 ms, and the aim was 400. One run on overloaded cores waited 1,667 ms, which broke promise 7: its election took two
terms and 700 ms, and its slowest calls were migrations and calls on an object that was being moved.

`PauseTest` reproduces this in virtual time: five nodes with production's timers, and registers that are fought over.
The figures are each run's longest call, over 200 runs. Some pauses hit a node that leads no register.

| a delay of up to 0.4 ms, and one call in ten migrates | median | p90 | most |
|---|---|---|---|
| before | 539 | 874 | 1,205 |
| a late move asks who leads, and follows a new leader at once | 401 | 633 | 1,184 |
| and a call on a frozen object looks again within 12 ms, not 64 | 323 | 410 | 482 |
| the same, with one call in fifty migrating | 267 | 323 | 401 |
| the same, with no migration | 3 | 321 | 323 |

A move was repeated only every 200 to 300 ms, to a leader that each source had to find out about for itself. Repeating it
more often was rejected: it carries the object, and each copy goes into the destination's log. The long back-off also let
one move after another keep a caller out.

| a delay of up to 20 ms, as on an overloaded machine; no migration | p90 | p98 | most |
|---|---|---|---|
| before | 503 | 670 | 999 |
| when two pre-votes cross, the later voter withdraws | 491 | 511 | 646 |

With real processes afterwards (`torture --minutes 3 --seed 5 --nodes 4 --only one-node-paused`, on seven cores, at b5f14ce),
the longest waits in five pauses were 968, 448, 339, 323 and 371 ms. The first came 20 s after the JVMs had started, with the
cores overloaded. The second was a migration.

The timeout stays at 300 ms, under four heartbeats. Nothing here makes an election begin sooner, so none can be false that
was not before. An object that is moved without a break can still keep a caller waiting: there is no queue for it.

## Replacing a member

**The problem.** While a dead node's members were replaced, p99 was 40 to 100 ms for seconds. Copies of checkpoints were
paced, but most of what a new member gets is log, up to three times the state. That went as fast as it could be read, 4 MB
at a time, through the shared log of the receiving node and ahead of its other shards' syncs. The checkpoint was then loaded
on the loop.

Now a learner that is far behind gets appends of 32 KB: as many bytes as the log grows by, so that it always gains, and
33 MB/s more. Checkpoints are loaded on the second thread.

```
./driftwood bench --plain --nodes 5 --rate 10000 --warm-up 10 --seconds 22 --kill-at 4 --node-option=--grace=4s --planners 1
```

| one run each, on seven shared cores, with data in memory | p99 in the repair's first seconds, ms | the repair took |
|---|---|---|
| before | 74, 42, 27 | 2.6 s |
| backlog at 100 MB/s | 66, 62, 54, 25 (on a busier machine) | 3.3 s |
| backlog at 33 MB/s | 38, 19, 9, 6, 7, 19 | 5.7 s |

At 100 MB/s, applying the backlog probably takes a whole core. The price is a longer time at two copies: by arithmetic, about
20 s for a shard of 400 MB with an average backlog. The first second is still over the target of 20 ms. It has single turns
of 5 to 8 ms of CPU, which were not traced; code that is running for the first time is the suspect.
