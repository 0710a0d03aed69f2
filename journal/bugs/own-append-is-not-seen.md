# own-append-is-not-seen: a transaction did not see its own append, and its exception reached the caller

**Status.** Fixed in 0.3.0. 0.1.0 and 0.2.0 have it.

**Found by** an independent check of the Java client, at `6d3f2db9`.

**How it showed.** A body appended to a list, read its size and its last element, and threw if that was another's. No serial order throws, yet callers got the exception
3 times in 62 transactions. It took another thread that filled the list's last page during the body.

**Cause.** `append` reads nothing. `size` then began at the first page that the program knew not to be full, which had moved past the page with the transaction's own element.
The commit would have failed, but a body that throws has only its reads validated, and those held.

**Fix.** Once an attempt has appended, every search for the end begins at that page (`ListEnd.Appended.firstPageToRead`). That alone was the proposed fix, and is not enough:
a read of the page's counter takes an append for an add of one, so it gives five of four, and the search went on to the next page as before. A count above the page's size is now a conflict.

**Test.** `ManyAppendsTest.aTransactionSeesItsAppendThoughOthersFillThePageMeanwhile`, which needs no race, for `size`, `add` and `stream`.

**Cost.** None that was measured. `size` in a transaction makes one small object more.
