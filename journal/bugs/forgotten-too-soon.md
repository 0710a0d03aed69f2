# forgotten-too-soon: a new coordinator would forget a node that was running

**Status.** Fixed.

**Found by** reading, after [recover-too-soon](recover-too-soon.md).

**How it showed.** In a test. A node had been drained of all but a left-out copy, and had not yet reached a new coordinator. An order to forget it by force was carried out, which gives that copy up.
Without force it could only be a node that held nothing, which would join again under a new id.

**Cause.** `forget` refuses a node that is heard from, but a new coordinator has heard from none.

**Fix.** It refuses a node that has not reported until every node has had the time to. The command asks again by itself. `recover --give-up` needs no such wait: it gives its word only to
processes that have reported a left-out copy, and refuses while no later copy is heard from.

**Test.** `LeftOutCopiesTest.aNewCoordinatorDoesNotForgetItsNodeBeforeThatCouldReport`, which fails without the fix.

**Cost.** Just after a coordinator has changed, `forget` waits until the node counts as silent.
