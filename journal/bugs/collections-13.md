# collections-13: a record that had been stored could not be read

**Status.** Fixed.

**Found by** review.

**How it showed.** One with 2 MB of bytes and 80,000 handles was over the limit on a request's results.

**Cause.** A record and its lists are read in one request, and only each by itself is bounded.

**Fix.** A shard leaves out an immutable object at the end of a plain edge if it would not fit, and the client asks for it as for one on another shard.

**Tests.** `CollectionCallsTest.aRecordThatWasStoredCanBeRead`.

**Cost.** None.
