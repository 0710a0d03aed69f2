# silences-add-up-over-a-pause: a program's silences on either side of a pause of the directory added up

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program with a lease of 20 s was paused for 14 s, ran while the coordinator and a follower were paused, and was then paused for 12 s. The next coordinator expired it.

**Cause.** The fix of [silences-add-up](silences-add-up.md) trusted any node's word that the last coordinator had just served. One that had just woken gave that word.

**Fix.** For 2 s after a pause, a node neither takes nor gives such news. That alone did not pass the test, since a coordinator can keep its term through its own pause. It then added the two silences up, as the last release did. It now restarts every lease as it wakes.

**Test.** `ProgramsTest.norOnEitherSideOfAPauseOfItsMajority`.

**Cost.** See [pauses-keep-dead-program](pauses-keep-dead-program.md).
