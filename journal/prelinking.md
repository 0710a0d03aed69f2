# Linking at build time

**Decision.** The build rewrites a node's jars so that each lambda is an ordinary class, loaded at the start. Nine of ten
slow turns had been loading a class, and afterwards none was.

**The problem.** Torture's hour at `f165629` had one node stand still for 10 ms. A trace had [eight kinds of cause](../results/stall-traces.md#sixth-look-the-hour-failed-again) for 19 slow
probes, which is too few to rank them.

**How we knew.** A tracer that saves a second of every core can catch only the worst turns. So a scratch build wrote one line for *every* turn of over 1.5 ms: its processor time, faults and
switches. A script matched each with the JVM's log of classes and pauses, and with the real-time sentry on its core. In 60 s of calm on six nodes, 13 turns took over 3 ms.
Three were the host's. **Nine of the other ten had loaded a class, and nearly always a lambda's.** Each took 3.4 to 5.4 ms, almost all on the processor.

The JVM makes a lambda's class when its line first runs, with code that is itself cold. A node has about 500 such lines, and meets them for minutes: at its first release of the
log, at 36 to 43 s, and when it first sheds a spare file, at 162 s. Two in one turn would make 8 ms. The node that failed the hour was three minutes old, which fits, and proves nothing.

| option | |
|---|---|
| Take lambdas out by hand (`a2be8da`) | Each one uncovered the next, and the code reads worse. |
| Link a copy of each at the start | Tried before. The real line must still be linked: 0.63 ms against 1.0, in a warm loop. |
| A class-data archive | Not built. It has only what a training run met, belongs to one build of the JDK, and with ZGC still leaves each line to be linked. |
| Rewrite classes as they load | Not built. Every start of a node would pay for it. |
| A desugaring library | Not tried. Retrolambda stops at Java 8, and R8 is a whole Android compiler. |
| **Rewrite the jars once, with the JDK's class-file API** (`1ce7770`) | Chosen: 500 lines, and a second or two of the build. |

`./driftwood` passes a node's jars, and MicroRaft's, through `Prelinker`. Each lambda gets an ordinary class, which `Preloader` loads at the start with the rest. Records' methods,
pattern switches and MicroRaft's joining of strings become plain methods. The sources don't change. The client's published jars are not rewritten, though `bench` and `torture` give their programs the rewritten `wire` and `transport`.

That left the JDK's own classes. The first `asLongBuffer` cost two turns 3.8 and 4.8 ms. `JdkWarmup` now uses such things once, off the loop.

| turns of over 3 ms in calm spells | seconds | loaded a class | after a phase of ZGC | lost their core | other | the host's |
|---|---|---|---|---|---|---|
| `f165629` | 60 | **9** | 0 | 0 | 1 | 3 |
| the jars rewritten | 120 | 2 | 0 | 2 | 1 | 70 |
| and the JDK's idioms (`1ce7770`) | 270 | **0** | 5 | 16 | 1 | 280 |

The last two had more restarts, and so more young nodes, and a far noisier host. Most turns that lost their core came while the host was stalling others.
Logging each class adds to the first column's times, by an amount that we did not measure.

## What it risks

The code that runs is no longer just what javac made. Every rewritten class is verified in the build. `PrelinkerTest` compares each shape of call site with what the JVM makes of it,
and requires three of the simulator's traces to be the same, byte for byte, both ways. That first failed, because the trace printed two kinds of object by their addresses.
Those cover `wire`, `core` and MicroRaft. `./driftwood simulate` and `torture` run the rewritten jars. Maven's other tests run the plain classes.

`JdkWarmup` is a list made by hand, and will fall behind the code. What it misses costs one slow turn in a node's life.

## Wrong guesses

- *A lambda's first use takes a millisecond.* So it does in a small test, where the linker is warm and in the cache. On a node that last linked one a minute ago, it takes four.
- *Linking is a fifth of the problem*, as the first trace had it. That counted probes under a tracer, and so counted the host too.
