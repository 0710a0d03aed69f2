# no-room-for-a-copy: a node whose disk was too full to catch up passed for healthy

**Status.** Fixed.

**Found by** `StuckDisksTest`, once checkpoints had [become quicker](../repair-under-load.md).

**How it showed.** A member said that its disk had no room for a copy, and stayed behind, while `/health` found nothing wrong.

**Cause.** Health counted a full disk only while the log was refusing entries. A leader that has trimmed those entries offers a copy instead, and to refuse that did not count.

**Fix.** It counts now.

**Tests.** `StuckDisksTest.aMemberWithNoRoomForTheEntriesThatWouldMakeSomeIsSentACopy`, which is unchanged, and fails without the fix.

**Cost.** None that is known.
