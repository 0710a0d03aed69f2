# outage-passes-its-bound: garbage passes its bound in an outage, once the live objects have turned over

**Status.** Open.

**Found by** an independent check.

**How it showed.** A program kept replacing 200,000 live objects. After an idle program was killed, the stored objects reached 2.7 to 4.2 times the live ones, and stayed there. Guarantee 11 allows 2.5.

**Cause.** `CyclePacer.ended` takes all that a partial cycle kept as live, and allows 42% of that as new garbage. A partial cycle keeps up to 1.42 times the live objects as old garbage, and the live ones besides. Then 2.42 times 1.42 is 3.4. All that is allocated before the silence is noticed becomes old too.

**Fix.** In part. Partial cycles are paced by what the last full cycle kept, or by the young objects if those are more, and more tightly as the stored objects near the bound. The script still fails, with 3.20 in one run, where three runs gave 2.7 to 4.2 before. Its program replaces a large part of its objects in the two seconds before a silence is noticed, and no pace frees what is old.

**Dating the boundary back** was tried in [the collector's model](../outages/CollectorModel.java), with `-Ddated=1` and `2`. The cycle that gets stuck on the silent program began soon after the silence, so its start is a good date, and needs no clock.
Each shard notes which programs it has answered since its BARRIER_ON, and refuses the date if the silent one is among them.

| young are the objects allocated since | 300,000 seeds |
|---|---|
| that BARRIER_ON, which a shard already records | **Unsafe,** in 2. A shard whose barrier is on allocates an object, and a shard whose barrier is not on yet shows it to the program. |
| a second handshake, once all barriers are on | None fails, with 6,026 partial cycles under such a date. |

The first passed 600,000 seeds until the model was made to delay one shard's barrier and then silence a program. So the second's pass is weak evidence: that count of cycles only just shows the first's fault.

It was not built. It needs a logged round in every cycle that waits, and a note of each program's last read, which only the leader has and a failover loses. It does nothing for a silent shard, whose contact
each program and outbox would have to date too. A mistake frees a live object. And it matters only where much of the heap is replaced within two seconds: Larchmont replaces half a percent.

**Tests.** `GarbageInAnOutageTest.andIfTheyAreLeftToThePacer` fails without the change of pace. `andIfTheyAreReplacedBeforeTheSilenceIsNoticed` is expected to fail.

**Cost.** Up to 16 times as many cycles in an outage while the bound is near, and 4 times once it is passed.
