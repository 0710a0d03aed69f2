# tester-moves-1: on a full shard, a move to an unreachable shard was never called off

**Status.** Fixed. What is left, for objects with very many references, is under [shards-4](shards-4.md).

**Found by** a tester, on real processes.

**How it showed.** An object of a full shard was asked to move to one that had no majority. From then on every write to it was refused, even an unlink, while its neighbours took writes.

**Cause.** To call a move off takes a copy of the object's references, and there was no room for that.

**Fix.** The copy may pass the shard's limit by a thirty-second, up to 8 MiB. That is half of what a message that goes back may, so that those always have the other half. An entry from before disk version 6 does as it did.

**Tests.** `FullShardMovesTest` fails without the fix, and `ShardFuzzTest` models it. On real processes the first unlink is now done.

**Cost.** It changes what an entry does, within disk version 6. Until the destination answers, messages that go back may have only half of their room.
