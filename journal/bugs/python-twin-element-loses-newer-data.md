# python-twin-element-loses-newer-data: Python erased an element's newer component, if a sibling had the same value in it

**Status.** Fixed. No release had it.

**Found by** an independent check of the fix for [python-put-undoes-newer-write](python-put-undoes-newer-write.md).

**How it showed.** Two legs had the same `hazard`, which Python's class lacked. Python changed the first in place, and gave a copy or a dict for the second. The write succeeded, and the second had no hazard.

**Cause.** A stored element was taken to be carried on if any new one carried its data. So one changed element accounted for all that had equal data.

**Fix.** `Entries.carriedOn` pairs them one to one. None is spent on an element that has nothing to lose, since a reordered list of older and newer elements would then be refused.

**Tests.** `test_a_changed_element_accounts_for_only_one_of_two_with_the_same_data` fails without the fix. `test_an_element_with_no_such_data_needs_none_to_account_for_it` guards against the needless refusal.

**Cost.** A search among the stored elements for each changed one, in place of the reverse. It was not timed.
