# python-nested-lack-refuses-change: Python can't change an element that holds a list of records which its class lacks part of

**Status.** Open.

**Found by** an independent check.

**How it showed.** Python read a route, changed the port of a leg that had two stops, and put it back. Its `Stop` lacked `minutes`. The put raised `WrongTypeError`, with no other writer, and reading again does not help. The last release refuses it too.

**Cause.** `Entries.carriedOn` pairs the leg only if `leavesOut` is false. For the inner list, `Entries.hasLeftOut` compares every stored stop with every written one, so two stops with different minutes always seem to lose something. A leg whose own class lacks nothing has no `@readAs` either.

**Fix.** None has been tried.

**Tests.** `test_an_element_may_be_changed_though_its_own_list_lacks_something` is expected to fail.

**Cost.** None.
