# lost-page-stops-list: after a salvage had lost a list's last page, nothing could be added to it

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Every `add` and `size` threw `LostException`, for good. The manual says that such a list may be shorter, or contain nulls.

**Cause.** The link to the page had survived on another shard, and links were never changed.

**Fix.** The search for the end counts a lost page as full if a later page or branch is linked. Otherwise the list ends there. An add, or a transaction that needs the end, then replaces the lost part with an empty one. A read of an element replaces nothing, and throws `LostException`.

The first fix cleared every link to a lost part that any call met. So lost elements read as null. And if the header's hint of the full pages lagged, the list ended at a lost middle page, which hid those after it.

To put a full page of nulls there was rejected. It would give no index twice, but would make the list longer than it had ever been.

**Tests.** In `AfterALossTest`, `aListWhosePageWasLostIsShorterAndGrowsAgain` fails without a fix, and `aListsLostMiddlePageHidesNoLaterOne` with the first one.

**Cost.** One more read for each part from before a loss, once in each program. Once a lost last branch has been replaced, its elements read as null.

**Since then** that fix has been replaced by [a repair at `open`](../salvaged-lists.md).
