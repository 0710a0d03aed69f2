# deleted-map-stays-while-open: a deleted map stays for as long as any program has it open and does not call it

**Status.** Open.

**Found by** an independent check of the collector, at `6d3f2db9`.

**How it shows.** A program has two named maps open. Another removes the root of one. All of its values stay stored until the first program calls it, or closes it. Lists are the same.

**Cause.** An open collection lets go only when a check of its root fails, and only its own calls make one.

**What is left to try.** No fix has been tried. Every reply has the count of recalls (D3), so a busy program could check its open roots when that rises. An idle one gets no reply, and would have to ask now and then, at a rate
that does not grow with how many collections it has open.

**Test.** `DeletedCollectionTest.oneThatNobodyCallsAnyMoreIsLetGoOfToo` is expected to fail.
