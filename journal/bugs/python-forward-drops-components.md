# python-forward-drops-components: a record that Python forwarded or moved lost what its dataclass lacked

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, which tried the release as a new user would.

**How it showed.** Python forwarded a `Job` that it had received, and moved an `Order` to a new key. Both lost their `hazard`, with no error. One that was put over another key got that key's.

**Cause.** Reading dropped the components that had no field, and writing sent only the fields.

**Fix.** An instance that was read remembers the rest, by its identity, and is written with it. [Python's values and calls](../python-by-declaration.md) says why that is not in the instance.
That alone would have made two new bugs:

- A derived component that is only carried along is stale once its source has been changed. So a record names what it carries, and an index still refuses it.
- A program that reads in one scope and writes in the next has handles that it can't see, and whose scope has closed. Java refuses that, but 0.2.0's Python did not. So a put takes a stale handle if the key's value has that object now, as an import does.

The first version missed two more: [python-put-undoes-newer-write](python-put-undoes-newer-write.md) and [python-refused-for-what-it-carries](python-refused-for-what-it-carries.md).

**Tests.** `test_lacking_components.py`.

**Cost.** A read of such an instance makes a dict and a weak reference. Its put sends the whole record. A copy, as by `replace`, inherits as before.
