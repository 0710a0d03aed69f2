# bad-seed: one stray seed failed a connect, or led it to another cluster

**Status.** Fixed. The fix below has since been replaced by [naming the cluster](../seeds.md).

**Found by** trying faults that users have reported against other systems.

**How it showed.** A seed of another version, or one that was not Driftwood at all, failed a `connect` or a command if it answered before the others. One of another unsecured cluster could be joined.

**Cause.** The first refusal closed the client, and the first map chose the cluster.

**Fix.** The seeds' answers are counted: see [Choosing among seeds](../seeds.md).

**Tests.** `SeedsTest`.

**Cost.** A connect waits for a second seed's answer, or for up to a second if the others are silent.
