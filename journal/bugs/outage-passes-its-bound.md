# outage-passes-its-bound: garbage passes its bound in an outage, once the live objects have turned over

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program kept replacing 200,000 live objects. After an idle program was killed, the stored objects reached 2.7 to 4.2 times the live ones, and stayed there. Guarantee 11 allows 2.5.

**Cause.** `CyclePacer.ended` takes all that a partial cycle kept as live, and allows 42% of that as new garbage. A partial cycle keeps up to 1.42 times the live objects as old garbage, and the live ones besides. Then 2.42 times 1.42 is 3.4. All that is allocated before the silence is noticed becomes old too.

**Fix.** None yet. Pace partial cycles by the young objects that they kept, and more tightly as the old ones near the bound. No pace helps if the old ones alone are over 1.5 times the live ones, so the boundary may also have to be opened sooner.

**Tests.** `GarbageInAnOutageTest.andIfTheyAreLeftToThePacer`, which is expected to fail. The one before it asks for more cycles, and passes.

**Cost.** None.
