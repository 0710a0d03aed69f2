# python-nested-undoes-clearing: a nested instance that Python had read undid a change to false, zero or empty

**Status.** Fixed. No release had it.

**Found by** an independent check of the fix for [python-put-undoes-newer-write](python-put-undoes-newer-write.md).

**How it showed.** Python read an order whose cargo was `cleared`, which its class lacked. Java set that to false. Python put the order back with other slots, and the cargo was cleared again.

**Cause.** What an instance carries was refused only over a component that had data, and an empty one counted as none.

**Fix.** In a nested record, or an element, any stored component that differs from the carried one refuses the write. One that is older than the component does not have its position, and may still be replaced.

To keep what is stored, as the outer instance does under its own key, was not chosen. A nested instance does not know where it was read, so one that had been moved would take a stranger's data.
An object has fields that nobody has written, so there an empty one still counts as none, unless the instance is put back under the key that it was read by.

**Tests.** `test_a_nested_one_does_not_undo_a_clearing` and `test_nor_does_an_element` fail without the fix.

**Cost.** A nested instance that was read can't be moved over one in which a newer program has stored an empty value, nor can one write drop such an element and change another. Set null, or remove the element, first.
