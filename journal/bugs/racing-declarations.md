# racing-declarations: after a loss, programs that declared together failed or were late, and a rejoin needed the roots' shard

**Status.** Fixed.

**Found by** a tester, in a fix of [forced-twice-types](forced-twice-types.md).

**How it showed.** Of 880 programs that declared a new version together, 12 got a false `DeclarationException`. With a node down, ten declarations took 20 s. And after any rejoin, typed calls
to healthy shards were refused while the roots' shard was down.

**Cause.** `declare` asked the nodes which numbers are in use between its read of the registry and its write, in every attempt. So a type that a rival had just declared looked like a
lost one. And a schema read the registry again at every rejoin, in case it had come from another past.

**Fix.** The nodes are asked once, and the registry is read after that. The second is undone: another past has another directory, and a schema already reads the registry again when that
has changed. Its test went with it, since that faked a second past under one directory.

**Tests.** The first two cases of `DeclaringAfterALossTest` fail without the fix. The third shows that a forced directory has another mark.

**Cost.** None.
