# plain-putall-fights-itself: one `putAll` of new keys was refused as an overload

**Status.** Fixed.

**Found by** CI, on a crowded machine.

**How it showed.** Python's `put_all` of 3,000 keys into a new map, with a deadline of 30 s, threw `PartlyDoneError`: "more is being asked of shard 1 than can be done in time. The limit is this program's own loop". Nothing else was using that cluster.
I did not see the refusal again. With the gateway stopped for seven eighths of the time, the call took 25 s of its 30.

**Cause.** In a map with no index, each of a round's 2,048 entries was a put of its own. All went to the one leaf, which takes 64. The losers each looked their key up, split the leaf or saw that another had, and tried again, so the call made 15,531 requests.
Each counts as new work, and on a program that is short of time they make a queue that grows, which is what the shedder takes for an overload. [The same cliff](../cliffs-in-collections.md) had been mended for maps with an index.

**Fix.** A round that would overfill a leaf goes the way of those maps, as one transaction after another (`PutsInTurn`). The keys are in order, so the routes of every 64th show it.
The call now makes 37 requests. Roughly, on two shared cores, it went from 3.0 s to 0.4, and with the stopped gateway from 25 s to 10, and from 11 to 4 once that was warm.

**A wrong start.** I first meant to send the refused entries again. That would have traded the refusal for a missed deadline.

**What the fix broke.** An independent check put a rival in the last leaf of a sorted map. Each transaction read that leaf whole and lost, so 1,000 keys took five times as long as in 0.2.0, and 6,000 missed their deadline twice in ten.
After a lost attempt the rest of the round now goes side by side. The same 6,000 then took 0.4 to 0.8 s, in five tries on shared cores.
That check also saw, once and on a crowded machine, a `putAll` over 3,000 existing keys end with "held its locks too long". It did not repeat, and was not traced.

**Tests.** `ManyKeysTest.manyKeysForOneLeafShareTheirRequests` and `besideARivalInThatLeafTheyGoSideBySide`.

**Cost, and what is left.** Such a round takes several round trips. A leaf that gets up to 128 of a round's keys may not be noticed, and its puts race as before, for a split or two.
A round that goes side by side can still be refused part of the way in a true overload.
