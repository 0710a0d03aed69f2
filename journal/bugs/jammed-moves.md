# jammed-moves: on a narrow link, migrations were repeated faster than it could carry them

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Objects of 10 KB were migrated, 100 at a time, over links of 20 Mbit/s. They went at a tenth of the link's rate, no full cycle ended, and status called the link down.

**Cause.** The source sent its whole window of 1 MiB again every 200 ms, whether or not the first copies could have crossed. Raft's and the collector's frames waited behind those.

**Fix.** A move is repeated only when it and the bytes ahead of it could have crossed at 250 KB a second, or when the destination has been silent for that long. With under
50 KB ahead, that is the same 200 ms.

**Tests.** All of `RepeatedMovesTest` fails without the fix.

**Cost.** A large move whose frame is lost is repeated later: after about 4 s for 1 MiB. A new leader of the destination is still followed at once.
