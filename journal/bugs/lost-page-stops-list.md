# lost-page-stops-list: after a salvage had lost a list's last page, nothing could be added to it

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Every `add` and `size` threw `LostException`, for good. The manual says that such a list may be shorter, or contain nulls.

**Cause.** The link to the page had survived on another shard, and links were never changed.

**Fix.** Before a program keeps a link to a page or a branch from before a loss, it reads that part. If it is lost, the program clears the link. The list is then as if the link had been lost too, which it already coped with.

To put a full page of nulls there was rejected. It would give no index twice, but would make the list longer than it had ever been.

**Tests.** `AfterALossTest.aListWhosePageWasLostIsShorterAndGrowsAgain` fails without the fix.

**Cost.** One more read for each such part, once in each program, so `findPages` needs those pages' shards. A lost page's elements read as null, or as beyond the end, where they threw.
