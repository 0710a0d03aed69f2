# watch-keeps-what-it-first-read: a watch whose value stayed equal kept all that had passed through a queue

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the collector, at `6d3f2db9`.

**How it showed.** A thread watched whether a linked queue was empty. After 3,000 jobs had passed through, all were still stored.

**Cause.** A reading holds all that its query read. When a later one had an equal value, the watch closed the later and kept the first, whose head of the queue led to every job since.

**Fix.** A reading whose value can't have a handle is closed at once. Any other is kept for as long as the caller may use it: once a later reading has repeated it, the watch compares with that one,
and leaves the first to its own handles, as the automatic scope does. So it goes when the JVM has dropped them, or when the next value is given.

**What was weighed.** To keep only the handles that are in the value needs a look inside it. That is impossible for a class of the program's own, and wrong for a record, which may carry handles that only a newer version knows.

**What is left.** A caller that keeps a handle of an unchanging value keeps all that its query read. That is now in the manual.

**Test.** `WatchTest.aValueThatStaysEqualKeepsWhatItFirstReadOnlyWhileTheCallerHasItsHandles`.

**Cost.** None that was measured.
