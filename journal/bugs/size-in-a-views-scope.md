# size-in-a-views-scope: a live map's `size` took a view's scope, and gave the live size

**Status.** Fixed in 0.3.0.

**Found by** an independent check of views at `6d3f2db9`, as a lead that had been seen once.

**How it showed.** `orders.size(scope)`, with a scope of a view and no `asOf`, gave the size of the live map. `get` and `stream` refuse that mistake.

**Cause.** `size` reads each page in a scope of its own, so that it holds nothing, and never used the caller's scope for anything but its deadline.

**Fix.** It has the caller's scope hold the tree's root, which another client's refuses. A list's calls do the same only for a page that has never been made, which was empty in any earlier view too.

**Test.** `MapViewsTest.theLiveMapHasNoSizeInAViewsScope`.

**Cost.** One more handle in the scope.
