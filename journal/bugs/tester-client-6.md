# tester-client-6: a list's `readAsync` blocked on the loop, and a map that a body had closed could not split

**Status.** Fixed.

**Found by** a tester.

**How it showed.** After `findPages`, `readAsync` of an appended element still threw on the client's loop. A body that opened a map, put a key and closed it worked until a leaf had to split. The same report had a `compareAndSet` that is in [collections-11](collections-11.md), and a batch with `Place.near` that refused to run where its objects are.

**Cause.** Only a failed check of an index taught the program a list's size. And a map's changes are made after the body, with handles that were the map's.

**Fix.** `findPages`, `size` and `add` teach it too. A transaction keeps its own handles on a tree's root and on a list's pages. A batch that has targets of its own does not visit its neighbour.

**Tests.** Two in `CollectionCallsTest`, and one in `CallEdgesTest`.

**Cost.** A handle for each tree or page that a transaction uses. Not measured.
