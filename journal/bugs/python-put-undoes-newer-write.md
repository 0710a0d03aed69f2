# python-put-undoes-newer-write: an instance that Python had read erased what its class lacked

**Status.** Fixed. No release had it.

**Found by** an independent check of the fix for [python-forward-drops-components](python-forward-drops-components.md).

**How it showed.** Python read an order, Java gave it a `hazard`, and Python put it back with other slots. The hazard was gone. One that was put over another key erased that key's.

**Cause.** The remembered components were sent as if the program had given them. That was thought to be Java's rule, but Java refuses a record that was read with less than it replaces.

**Fix.** A record names what it only carries, at every depth, and the one merge refuses to let that replace other data. An element that has been changed accounts for one that has gone if it carries the same.
To refuse everywhere would have failed a program that reads and puts with no transaction, whenever another had changed a component that it does not have. So an instance also remembers its map and key, and there leaves those components alone, as in 0.2.0.
A nested one has no such memory. What it carried still [filled a component that had been emptied](python-nested-undoes-clearing.md).

**Tests.** `test_one_that_is_put_back_keeps_what_others_have_written_since`, `test_what_it_carries_replaces_no_other_data` and `test_changed_elements_keep_their_own_unless_others_have_changed_them`.

**Cost.** Such a put reads the old value, as a partial one always has. Java lets a record that was read replace another whose newer components it has too, and Python asks for a `remove` first.
