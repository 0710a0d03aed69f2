# python-second-put-refused: Python can't change and store the same elements twice, if its class lacks a component

**Status.** Open.

**Found by** an independent check.

**How it showed.** Python read a route whose `Leg` lacks `hours`, changed two legs, and put it. It changed them again, and that put raised `WrongTypeError`, with no other writer. It was stored until the fix of [python-stale-list-undoes-moved-flag](python-stale-list-undoes-moved-flag.md). The last release refuses it too.

**Cause.** `@readAs` is always what the element was when it was read. After the program's own write no stored element is that any more, so `Entries.carriedOn` pairs none, and `refuseLeftOut` compares each with the other's `hours`.

**Fix.** None has been tried.

**Tests.** `test_elements_that_have_been_stored_may_be_changed_again` is expected to fail.

**Cost.** None.
