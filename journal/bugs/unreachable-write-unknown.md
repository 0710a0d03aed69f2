# unreachable-write-unknown: a write that begins just after a cut is unknown, and not refused

**Status.** Open. No complete fix is possible.

**Found by** an independent check of the last release, and again by another in this one's record of calls.

**How it shows.** A program was cut off from every node, and began an add 0.1 s later. It got `OutcomeUnknownException`, where an unreachable object should give a refusal that can be retried. A write that began 5 s after the cut was refused, and so was one to nodes that had been killed.

**Cause.** The client sends a write until it takes the shard for silent, and a write that has been sent can end only as done or unknown.

**Why there is no fix.** Take two runs. In one the cut comes just before the request, and in the other just after it, so that only the answer is lost. The program sees the same in both. To refuse in the first is then to refuse a write that has happened, against guarantee 9.
An idle session could ask for a sign of life before each write. That costs a round trip, and only moves the window, so it was not built.

**Test.** `StrandedObjectsTest.aWriteJustAfterACutIsRefused` is expected to fail.
