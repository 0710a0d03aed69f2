# new-handles-cannot-be-hashed: a transaction could not put its new objects in a set

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `Set.of` threw `BadArgumentException` for three handles that the transaction had just created, though the manual allows sets and maps of handles.

**Cause.** A handle's hash was that of its id, which is chosen only when the commit is planned.

**Fix.** A new handle that is asked for a hash gets an `EarlyHash`. Just before the commit leaves, when its blanks are known and nobody can have found the objects, that is published under the id, for the whole JVM. Every other handle on the object finds it there.
Each handle that has given it keeps it, and the entry goes with the last of them. The sets and maps that searched instead of hashing are gone.

A hash by identity would differ from that of a handle that is read later, and a constant one would make every table a list. To take the blank at the time of hashing would block, and would fix the object's shard too early.
To publish when the commit's answer comes would be too late for a thread that had read the object already.

Unrelated clusters use the same ids, so their handles are no longer equal. A batch's objects get their ids on the shard, so its handles still have no hash until the commit, and the error and the manual now say so.

**Tests.** `NewHandlesTest`, whose first two fail without the fix.

**Cost.** A `Ref` takes 32 bytes, and not 24. While any early hash is in use, hashing another handle looks in one table.
