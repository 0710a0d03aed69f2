# new-object-cannot-be-index-key: a transaction can't make an object and index a value by it

**Status.** Open. It was also found as handle-index-refuses-new-object and handle-index-refuses-restore.

**Found by** three independent checks at `6d3f2db9`.

**How it shows.** A transaction creates a customer, and puts an order in a map that is indexed by its customer's handle. The `put` throws `BadArgumentException`, and changes nothing. So does `restore` of such a key, if it has to copy the customer.

**Cause.** The key of a handle is its object's id, which is chosen only as the commit is planned.

**What is left to try.** No fix has been tried. The attempt would take the object's blank when its id is first needed, and the commit would have to keep that blank. Today a commit may plan again, and choose another shard or size. A failed attempt's blank must never be used again.

**Test.** `IndexPathsTest.anObjectIsAKeyInTheTransactionThatMakesIt` is expected to fail.
