# set-of-a-new-object: a transaction could not set a field of its own new object, if the type might have several numbers

**Status.** Fixed.

**Found by** the simulator, at seed 1535 of its runs of collections at `1317afbb`.

**How it showed.** After a forced recovery that might have lost writes, a transaction put a record into a map and then set one of its fields. It failed with "this object's transaction or batch has not
committed". Nothing was lost. Such recoveries have gone since, but a converted cluster may still have a type with two numbers.

**Cause.** A shard cannot check such a type, so the client defers a check of its own, and filed that under the object's id. A new object has none.

**Fix.** A new object's type is checked at once.

**Tests.** `TypesAfterALossTest.aNewObjectCanBeSetInItsTransactionThoughItsTypeHasTwoNumbers`.

**Cost.** None.
