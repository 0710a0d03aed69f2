# python-stale-list-undoes-moved-flag: a stale list moved newer data back from one element to another

**Status.** Fixed in 0.3.0. Release 0.2.0 has it only in Java, and only among lookalikes.

**Found by** an independent check of [the rule for records that were read](../records-that-were-read.md).

**How it showed.** Python read a route by a class whose legs lack `hazard`. Java moved the hazard from one leg to another. Python put the route back, and the hazard was on the first leg again, with no error.

**Cause.** A written element that matched no stored one was taken for any stored one with the same hazard, changed. That was a guess. Looking for its like found a second: in both languages, elements that look alike were paired by what they carry, so a stale list passed for a reordering.

**Fix.** Python sends each element with what it was read as, and it accounts only for a stored one that is still just that. Each record also knows when it was read. `Lookalikes` lets a write reorder such elements only if it has read them in their present order.

**Not chosen.** To refuse an element that looks like a stored one and carries something else, as was proposed. It misses a stale list whose elements Python has changed too. To refuse every reordering of lookalikes would refuse `reversed()`, which 0.2.0's manual allows.

**Tests.** `test_a_stale_list_does_not_move_data_back`, and `PutBackTest.aStaleListDoesNotMoveDataBackAmongLookalikes`.

**Cost.** Python converts and sends each such element twice. Elements with different newer data that are changed, stored, and changed again must be read again in between. To undo a reordering of lookalikes with the first reading is refused, since it can't be told from this bug.
