# A cluster inside a test

**Decision.** The embedded cluster runs the production `Server` three times in the program's own JVM, over loopback and real files. It needs no option of the JVM, and changes nothing in it.

## The problem

A team could test only against `driftwood cluster up`, which a build cannot count on.

| Option | Why not |
|---|---|
| A fake heap in one map | It would have no collector, no conflicts and no failures, which are what a test is for |
| The simulator | Its time is virtual, so blocking calls and a framework's threads can't drive it |
| Child processes, as `cluster up` starts | Their pauses and kills are real. But they need the test's class path, which build tools hide, can outlive a killed test, and can't be stepped through |
| **`Server`s as threads** | Chosen |

It was ready in 1.8 s in a cold JVM, and in 1.0 to 1.3 s after that, on a busy machine. Four cycles then took 0.3 s.

## What had to change

- A node set the priorities of every thread in its process, and the Java heap's soft limit. That is now `JvmTuning`, which only `driftwood node` calls.
- The heap reaches native memory by the JDK's internal `Unsafe`, which needs `--add-opens`. Without that it now uses a `MemorySegment`. The choice is a constant, so a real node pays nothing. The embedded module's own tests run without the option.

A pause blocks the node's loop, and not its disk's threads. A kill closes its files as they are. So neither is a power cut, which only the simulator and torture have.
