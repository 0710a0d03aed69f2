# collections-4: an expired client joined another cluster, and wrote there

**Status.** Fixed.

**Found by** review.

**How it showed.** A seed's address came to mean a node of another cluster. After an expiry the client joined that one, and wrote records with its old cluster's type numbers.

**Cause.** Each new program started with an empty map, and so took any cluster's.

**Fix.** A client keeps its cluster's id for life. It drops another cluster's map and logs an error, and JOIN names the cluster, so a node at an address from a stale map refuses it too.

**Tests.** `RejoinTest`, `ProgramsTest.aProgramOfAnotherCluster...`. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** Protocol: a field at the end of JOIN.
