# loops-abort-each-other: one abort on a program's later loop stopped its earlier loops' commits at that shard for good

**Status.** Fixed.

**Found by** the [outside check](../../results/outside.md), in its second run with several loops. It was in no release.

**How it showed.** With two loops in each program, 962 transactions in five minutes were refused with "held its locks too long, and was aborted", some after 40 to 57 attempts of 50 ms.
They went on after every fault was mended. No answer was wrong. A client with one loop, which is the default, could not meet it.

**Cause.** A home remembers one number for each program, and refuses to commit that or any lower (X7). Each loop numbered its commits from a start of its own, `index << 56`.
So once a participant had asked about a slow commit of loop 1, every number that loop 0 would ever use was too low.

The simulator gave programs several loops, and passed: a refusal is a right answer. So did the check's first such run, which had 14 of these refusals, but none at a time when no call may fail.

**Fix.** A program's loops share one counter. To remember a number for each loop would have worked too, but puts the client's way of counting into the replicated state.

**Tests.** `SeveralLoopsTest.commitsAreNumberedInOneOrderWhicheverLoopMakesThem`, and the outside check with `--loops`.

**Cost.** One atomic increment for each commit, which was not measured. An abort now also aborts the older attempts of the program's other loops at that home, as it does with one loop.
