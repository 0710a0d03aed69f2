# peek-waits-at-a-lost-blank: a transaction that peeked at a field could wait until its deadline on a healthy cluster

**Status.** Fixed. No release had it.

**Found by** an independent sweep, seed 910166 at `74d2a79c`, as "garbage outlived three complete cycles". The garbage was held by an attempt that had been open for 2 s. Seed 269 at `05859c60` was traced to the same peek.

**How it showed.** An attempt followed a commit (X17), and peeked at one field of that commit's new object. The commit lost, so the object stayed a blank. The peek asked 52 times, and the transaction
was refused with "the object has yet to come from its transaction's home shard". No answer was wrong.

**Cause.** The check for an unconfirmed object was in `Engine.checkOwns`. A batch skips that for its own scope's handles, and a peek's scope is the attempt's. Reads of whole objects were checked.

**Fix.** `ClientCall.borrow` makes the check for every handle.

**Tests.** `FollowingTest.aPeekAtOneFieldWaitsForNoObjectThatWillNeverBeMade`. The simulator took such a refusal for the storm's doing, and saw only the garbage, once in 300 seeds.
`StackWorkload` now fails if a peek at a link that was never committed has been sent. The bug is planted under this name.

**Cost.** One test of a field for each handle in a batch.
