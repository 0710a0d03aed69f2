# outage-passes-its-bound: garbage passes its bound in an outage, once the live objects have turned over

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program kept replacing 200,000 live objects. After an idle program was killed, the stored objects reached 2.7 to 4.2 times the live ones, and stayed there. Guarantee 11 allows 2.5.

**Cause.** `CyclePacer.ended` takes all that a partial cycle kept as live, and allows 42% of that as new garbage. A partial cycle keeps up to 1.42 times the live objects as old garbage, and the live ones besides. Then 2.42 times 1.42 is 3.4. All that is allocated before the silence is noticed becomes old too.

**Fix.** In part. Partial cycles are paced by what the last full cycle kept, or by the young objects if those are more, and more tightly as the stored objects near the bound. The script still fails, with 3.20 in one run, where three runs gave 2.7 to 4.2 before. Its program replaces a large part of its objects in the two seconds before a silence is noticed, and no pace frees what is old. What is left to try is to have each shard remember what it has allocated since it last answered each party, so that a boundary can be dated back. That changes the argument of Q1, and was not attempted.

**Tests.** `GarbageInAnOutageTest.andIfTheyAreLeftToThePacer` fails without the change of pace. `andIfTheyAreReplacedBeforeTheSilenceIsNoticed` is expected to fail.

**Cost.** Up to 16 times as many cycles in an outage while the bound is near, and 4 times once it is passed.
