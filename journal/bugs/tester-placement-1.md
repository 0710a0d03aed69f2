# tester-placement-1: a collection on healthy shards stopped growing while another shard was down

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A list's next page, or a map's next leaf, was to go to a shard that had no majority. Each try chose the same one, so the collection
took nothing more until that shard was back.

**Cause.** `Place.preferShard` gave way for want of room, but not to silence. Collections spread their parts with it.

**Fix.** It gives way once the program has found the shard silent for a second. The call that finds that out is still refused.

**Tests.** `DeadShardTest` fails without the fix.

**Cost.** Parts that are made during an outage are spread less evenly.
