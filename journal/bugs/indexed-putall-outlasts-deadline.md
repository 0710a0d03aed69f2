# indexed-putall-outlasts-deadline: a `putAll` with a deadline of 3 s took 4.3

**Status.** Open. It breaks promise 6. Release 0.1.0 did not have it.

**Found by** the outside check, seed 9105 at `c3864c6a`, in `busy_keys`.

**How it showed.** Five calls in a scope ended 145 to 1,260 ms late as a power cut began, each with a `PartlyDoneException`. No answer was wrong. The map has an index for part of that load, and the record does not say whether it had one then.

**Cause.** Since `2b2b98f7`, such a call on a map with an index is one transaction after another, and `IndexedPuts.step` gives each a whole deadline. So an outage that begins in the last costs a deadline more.
Without an index, each round of 2,048 keys has one too, which the manual does not say.

**Fix.** None yet. One deadline for each 2,048 keys is a small change. But among rivals the transactions shrink to one entry, and calls that now succeed slowly would then fail. That has to be measured first.

**Tests.** `PutAllDeadlineTest` is expected to fail.

**Cost.** None.
