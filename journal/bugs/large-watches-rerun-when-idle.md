# large-watches-rerun-when-idle: hundreds of large watches ran their queries again and again, though nothing changed

**Status.** Open.

**Found by** an independent check.

**How it showed.** 600 watches of 1,000 objects each reran 1,262 queries a second on an idle heap, and saw changes 3 to 5 s late. No value was wrong.

It was tried again on an embedded cluster with three cores, and all the objects on one shard. 600 watches of 10 objects, and 60 of 1,000, reran nothing when idle, and all saw a change within 80 and 201 ms. The trial of 600 of 1,000 had not ended after four minutes.

**Cause.** A node has 16 MiB for waits, and each object in one takes 112 bytes, so these would need 67 MB. It forgets the oldest, and looks at each anew when it is renewed. A turn looks at 4,096 objects, and wakes the rest unseen (W4). Renewals come together, so most are woken. Each then runs its query, and asks again at once.

**Fix.** None yet. Three ways were weighed, and none was built. To drop what a turn has no time for could hide a change for good, since renewals come in the same order every time. To have a watch rest for a second after a needless wake still leaves 600,000 reads a second. What is left to try is to keep such frames for later turns, within the budget, and to have programs spread their renewals over the second.

**Tests.** `WatchesTest.theRenewalOfManyLargeWaitsWakesNobodyIfNothingHasChanged` is expected to fail.

**Cost.** None.
