# swap-refused-for-its-lists: two records could not change places if their lists had newer components

**Status.** Fixed in 0.3.0. Release 0.2.0 refuses it too.

**Found by** an independent check of [the rule for records that were read](../records-that-were-read.md).

**How it showed.** An older program swapped two routes in one transaction, and was refused, since each write dropped one leg and added another.

**Cause.** The rules for lists refused a part of the record before the exchange was considered. So did the rule for a record that lacks what it replaces.

**Fix.** Within a record that was read, whatever would be refused makes it one that overwrites. The second rule has gone, with the table of records whose objects were longer.

**Test.** `PutBackTest.valuesChangePlacesWhateverTheirListsHoldAndThoughOneHasNoNewerData`, and `test_so_do_values_whose_lists_lack_something`.

**Cost.** If no exchange follows, those refusals now come when the body returns, and not at the call.
