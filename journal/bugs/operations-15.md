# operations-15: `why` called a live object garbage

**Status.** Fixed.

**Found by** review.

**How it showed.** A program held 400,000 objects of one shard. Of one of them, `why` said that it was garbage awaiting collection.

**Cause.** A shard keeps only the first 262,144 references of a cycle's reports, and did not say so. Nor did it count the outbox and
before-images as roots. More generally, a search is no proof: the heap changes under it, a new leader has seen no reports, and programs take
handles after reporting.

**Fix.** `why` calls an object garbage only once it has been freed. Otherwise it says that it found no root, and names any program whose
report was too long to keep. Transactions count as roots.

**Tests.** `OperatorQueriesTest`. On real nodes, the script that found it showed the bug on the old build, and passed three times on the new
one.

**Cost.** Protocol: two new kinds of `Referrer`.
