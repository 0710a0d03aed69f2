# recover-too-soon: `recover SHARD` failed if it came just after the directory had been forced

**Status.** Fixed.

**Found by** `ReadErrorsTest`, once, at 4391c1f6.

**How it showed.** `recover 0 --force` succeeded, and `recover 1 --force` at once exited with 1: "can't be judged until every node has had time to
report".

**Cause.** The first command may return before every node has reported to the new coordinator. `recover --gone` waited for that,
and the other forms did not.

**Fix.** Every command asks again after that refusal, for up to 10 s. The refusal has done nothing.

**Tests.** `NewCoordinatorTest`, which fails if the question is not repeated. That was checked independently. It does not show that the commands use it.
`ReadErrorsTest` is unchanged, and meets the race only now and then.

**Cost.** None.
