# Quick tests

**Decision.** Compile everything once, and then run each part of the suite as a Maven run of its own, all at once. Tests in virtual time
yield to those in real time, and those that judge time have a quarter of the cores to themselves. A machine of under 16 cores runs the same
parts one after another. `tools/test.sh` does this.

## The problem

At `8f28e373`, `./driftwood test` took 32 minutes on 32 cores, and kept about four busy. To see why, the unchanged tests were run with
no module waiting for another, `system-tests` in seven slices and `embedded` in three, each slice in a network namespace of its own.

| | sum of the tests' times | processor time | what held it back |
|---|---|---|---|
| compiling, with the checks | 70 to 92 s | | the chain of modules |
| `raft` | 135 s | 136 s | one thread |
| `core` | 454 s | 296 s | four threads, and it waited for `raft` |
| `simulator` | 1,315 s | 1,235 s | eight threads, and it waited for `core` |
| `embedded` | 920 s | 480 s | one test at a time, mostly waiting |
| `build` | 133 s | 141 s | it waited for `simulator`, and `system-tests` waited for it |
| `system-tests` | 2,222 s | 4,370 s | it waited for everything. Only `ClusterCase` ran four at a time, since the others shared ports |
| the example | 304 s | 200 s | it came last |

**The roofline.** The whole takes 125 to 135 core-minutes, which is 4 minutes of 32 cores. The first 70 s, of compiling, can use only about
ten. So the floor is about 5 minutes, and it is the processor that sets it: over half of the time goes to `system-tests`, which starts
hundreds of JVMs. The longest single test takes two minutes.

**No figure here is from a quiet machine.** Other builds and tests took a varying share of the cores in every run, so each is an upper bound,
each was taken once, and the gain of a single change is worked out from the parts' times and was not timed by itself.

## What each change gains

| change | by itself |
|---|---|
| Modules don't wait for each other | all that came before `system-tests`: 144 s of `raft` and 174 s of `core`, and then 920 s of `embedded` beside 372 s of `simulator` and `build` |
| The example runs beside the rest | its 304 s |
| `embedded` in five forks | 920 s became 270 s, on 8 cores |
| `system-tests` in three parts: eight `ClusterCase` tests at a time, four forks for the other classes, and the timed ones | 2,222 s of tests ended in 477 to 545 s. With `ClusterCase` alone four at a time, they come to about 1,250 s |
| `raft`'s tests on many threads | 144 s became 53 s, on 17 shared cores. This matters to the quick tier only |
| `SimulationTest`'s seeds on every core, not eight | not measured. In the first run it was the last test to end, on eight threads |
| Bounded heaps | `raft`, `core` and `simulator` had each grown to 27 to 31 GB. With 3 GB, the time in the kernel fell from 26 to 6 s, from 30 to 13 and from 108 to 26, against the first table's run |

Whole runs took 9 min 8 s and 11 min 22 s, the second at a load of about 200, when the suite got 12 cores on average.
Both came before the bounds on heaps. The quick tier took 56 s after an earlier build, with 14 core-minutes, and 234 s on 17 crowded cores.

## Options

- **Maven's `-T` alone** can't do it. A module starts only when those below it have ended their tests. And `surefire:test` by itself does not
  find the other modules' classes in Maven 3.8, which is why the jars are installed in a repository of their own.
- **Cores of its own for every fork** was not built. A cluster uses one or two cores on average, and many more while its JVMs start, so most would be idle.
  Only three classes bound a real time closely. Every other test passed even at a load of 60 in the first run.
- **The cores that are set apart stood idle** for half of the first run, since the timed tests take 3 minutes. `embedded` now follows them there.
- **`ParallelGC` with a young generation of 1 GB** was meant to keep the heaps small. `raft` still grew to 30.6 GB, and took 139 s against 53 with G1 and 3 GB.
- **3 GB for `simulator`** passes on 17 cores, but with over a hundred full collections and half as much time again in user code. It gets twice as much.
- **A wrong guess:** that JUnit's fork-join pool left workers idle while they waited for a class's other tests. A dump showed every worker in a test.
- **Injecting clocks was not done.** The tests that wait out a minute are those of messages that are put back at a close, which leases replace.
  Tests of grace and leases already pass short ones. Two in `RestoreTest` wait out the 30 s that a node has to stop, and a setting for that would
  gain about 5 s of the whole, since eight run at once. The other slow tests are slow because they compute.

## What it found

- An `EmbeddedCluster` kept its ports from other clusters only within one JVM. With forks, a stopped node's port could be taken. This was found by reading,
  and `ReservedPort` now holds each against other JVMs too.
- [limit-lifted-early](bugs/limit-lifted-early.md), a race that only a starved node loses.
- `TortureTest.collectionPausesNoProgram` was inconclusive, and so skipped, in all three runs, even on its own eight cores. Other work was on those
  cores and on the disk. Whether it reaches a verdict there on a quiet machine is not known.

## When it had grown to 17 minutes

No log of that run had been kept, so single parts were timed at `2ded6fbb`, once each, on a machine with a load of 110 to 180. The wall times of a quiet one are estimates.

| in turn | measured | on a quiet machine |
|---|---|---|
| compiling | | 100 s |
| `timed` | 205 s on 8 cores of its own, and then a torture, which was cut short | 330 s |
| `embedded` | 20 core-minutes. 520 s on crowded cores | 300 s |
| `releases` | Not to its end. Its first tests waited for two releases to be built | 290 s, which is what is left of the 17 minutes |

So the critical path was taken to be the cores that are set apart, where the last three took turns. Close behind are the other 24, where the simulator's 1,000 seeds alone take 90 to 120 core-minutes.

| change | by itself |
|---|---|
| The five releases are built while everything compiles, and with the JIT's first tier alone | 244 core-seconds for all five, where a build of today's sources with both tiers takes 141. Two builds leave the critical path, and three the first minutes of the process tests |
| `releases` begins when `embedded` or `own-clusters` has ended, on the cores of whichever is first | Up to its whole length, and never a loss to that path. It runs four clusters where eight had run. Not timed |
| The simulator's heap has its full size from the start, in huge pages | 64 seeds on 8 cores took 350 core-seconds and 65 s, against 450 and 95, with the same events |

- **`ParallelGC`** with the same pages took 379 core-seconds, so G1 stays.
- **More forks for `embedded`, or `timed` beside anything,** was not tried. At that load two of `embedded`'s tests and `RollingUpgradeTest` ran out of time.
- **`StoredIndexKeysTest` is slow because the product is.** A search checks each hit by making all of its value's keys, so 67 values of 1,000 keys cost 67 million.

## What is left

To go under 5 minutes the tests must use less of the processor. Nodes could share an archive of their classes, and more classes could share a cluster.
