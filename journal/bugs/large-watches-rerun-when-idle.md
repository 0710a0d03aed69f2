# large-watches-rerun-when-idle: hundreds of large watches ran their queries again and again, though nothing changed

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** 600 watches of 1,000 objects each reran 1,262 queries a second on an idle heap, and saw changes 3 to 5 s late. No value was wrong.

It was tried again on an embedded cluster with three cores, and all the objects on one shard. 600 watches of 10 objects, and 60 of 1,000, reran nothing when idle, and all saw a change within 80 and 201 ms. The trial of 600 of 1,000 had not ended after four minutes.

**Cause.** A node has 16 MiB for waits, and each object in one takes 112 bytes, so these would need 67 MB. It forgets the oldest, and looks at each anew when it is renewed. A turn looked at 4,096 objects, and woke the rest unseen. Renewals come together, so most were woken. Each then ran its query, and asked again at once.

**Fix.** A turn begins on new waits until it has looked at about 1,000 objects, and the rest queue for later turns, unseen and asleep. A shard's queue has 6 MiB of the node's share for reads.
From half full it drops waits by chance, since renewals come in the same order every time, and to drop the last would hide their changes for good. Only if the node's whole share is taken is a wait still woken unseen.

To have a watch rest for a second after a needless wake would have left 600,000 reads a second. Programs need not spread their renewals: each sends a shard only 512 KiB of them every 250 ms.

**What is left.** A wait for which the node has no room sees a change only when it is renewed. At that pace, a program renews about 80,000 objects a second on each shard.
On real processes, 600 watches of 1,000 objects reran 913 queries in ten idle seconds before the fix, and none after. **The last of them saw a change after 5.4 s,** against 8.0, which includes their 600,000 reads. Each was run once, on shared cores.

**Tests.** `WatchesTest.theRenewalOfManyLargeWaitsWakesNobodyIfNothingHasChanged`, `noneOfThemIsPassedOverForGood` with its planted bug, and `aChangeToWhatAQueuedWaitHasSeenWakesIt`.
`aTurnLooksAtOnlySoMuchAndWakesTheRest` asserted the needless wakes. Its successor asserts that a turn looks at one such wait where it looked at two, and that later turns wake all the rest.

**Cost.** A new wait may be a few turns behind large ones.
