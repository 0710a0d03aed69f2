# recovery-3: a shard that is forced on without members that are only cut off has two pasts, of which one is served

**Status.** Open. No command forces a shard on any more. To accept a loss [makes a new cluster](../salvage.md), so the two pasts never meet, and the
other side stops and keeps its data once it hears of that (`SalvageTest.theOtherPastServesOnlyUntilItHearsOfTheSalvageAndIsThenSetAsideAndRefilled`). But the other side
still serves while the cut lasts, and the new cluster never has the writes that it confirms. The cause and the fix below were written before the salvage, and their argument holds for it too.

**Found by** review.

**How it showed.** Programs on both sides of the cut had writes confirmed. Afterwards only the forced side's could be read.

**Cause.** Take a shard on A, B and C. In one history A and B have burnt down, and in the other C is cut off from them. C, the operator and
all else on C's side see the same in both, and must go on in the first, which is what the command is for. A and B see the same in the second
as if C had burnt down, and must go on then, by promise 1. So in the second both sides serve, and two confirmed values of one field can't be
joined.

**Fix.** None is possible, but for giving up one of those two. A lease from the directory was considered: it needs clocks, stops every shard
with the directory, and the directory may be cut off with A and B. What could be done is done: after the cut nothing is deleted, no cycle
runs, and `status` says so ([recovery-2](recovery-2.md)).

While the cut lasts, each side's cycles may free what only the other side's past leads to. The same two histories show why. If A and B have
burnt down, an object that only their lost writes led to is garbage, and C's side must free it (promise 4). It sees the same if they are cut off.

**The safest default.** `--without` used to mean both "leave these out" and "these have stopped", and only the manual said the second. A salvage with a loss now
also needs `--stopped` for each node that is left out and silent, and the refusal says why. One that answers needs no word, since it is frozen with the rest. Nor does a loopback
address that refuses connections. Across a network a refusal was considered as proof too, but a firewall's `REJECT` looks the same, and that is just the cut that matters.
With no loss no word is needed, since every group's majority then takes part. A wrong word still loses writes, so the bug stays open
(`SalvageTest.silenceIsNotTakenToMeanThatANodeHasStopped`).

**Tests.** `SalvageTest.whatTheOtherSideConfirmsAfterTheSalvageIsKept`, which is expected to fail. It takes the place of two in `ForcedApartTest`, which went with the command that they used.

**Cost.** None.
