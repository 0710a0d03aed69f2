# python-fails-on-earlier-view: Python could not read a view from before a deploy

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, which tried the release as a new user would.

**How it showed.** With the second version's dataclass, `changes` raised that the heap's `Order` had no `surcharge`, and `find` that the map had no such index. Java read zero, and scanned.

**Cause.** A view was read by its own declarations alone.

**Fix.** As it is opened, a view's declarations are extended by the cluster's, by name. To share the cluster's own would have been less code, but one that has gone back to snapshots may have other numbers.
A search by an index that the view lacks takes its declaration from the cluster's map of that name, and scans. That scan had never worked with no class, since it checked the path against `Classless`.
A derived index that the view lacks is refused, since only Java can work out its keys.

**Tests.** `test_a_view_is_read_by_the_types_and_indexes_that_came_after_it`.

**Cost.** Opening a view reads the cluster's declarations. While the cluster is down, that takes a deadline, and the last reading is used.
