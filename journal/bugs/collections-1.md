# collections-1: a stream in a transaction showed some of the body's later changes

**Status.** Fixed.

**Found by** review.

**How it showed.** A body moved each passenger one seat along as it streamed the seats. The commit lost the first of each leaf or page.

**Cause.** A stream copied the changes to keys when it was made, but read leaves, pages and values later, with all the writes so far. The tests changed only keys.

**Fix.** `Transaction.readerAsOfNow` reads with the writes and new objects of one moment, and a stream does all its reading with that.

**Tests.** `StreamedValuesTest`: a map, a list, and new objects. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** A stream copies the list of its transaction's new objects. Not measured.
