# A map that is forced, and what it may lack

*This design has been replaced by [salvage](salvage.md).*

**Decision.** A forced map begins on a survivor's disk, once all the survivors have agreed to it. It says which shards it may lack. Those are
never deleted, and are listed again when they turn up. Unless the directory can be shown to have lost nothing, cycles wait for an operator.

## The problem

The node that took `recover 0 --force` wrote a map that outranked all others, and every node deleted the shards that a map omitted. So a map
made from an old one ([operations-5](bugs/operations-5.md)), or one that arrived late ([operations-6](bugs/operations-6.md)), destroyed intact shards.

## Who decides

Agreement alone is not enough: whoever collects the answers can be cut off just afterwards, and then holds a map that the rest have gone on without.
So the one that decides is a member without which they can't go on. A directory that has lost its majority recovers only with **all** its members (R4).
The survivor with the best log saves the map, checks once more that it is still stuck, and only then passes it on.

If that survivor is only a former member, the old directory may recover without it all the same. So a coordinator keeps introducing itself to the nodes that it does not hear.
When the two meet, the forced one wins, and lists the other's shards. A random test found that they never met, in 3 stories of 4,000.

An operator can still force again without that survivor. A forced map's version is below that of any map which a directory of its epoch has adopted, so the first is then void.

## What a map may lack

| option | verdict |
|---|---|
| merge the later maps of the nodes that return | A node keeps only one map, and two can list one address under two ids. Not built. |
| **list a shard again from its members' reports** | They have all that matters: its nodes and its epoch. Nothing is remembered. |
| let cycles run once every listed node is heard or forgotten | The nodes that matter are the ones that are not listed. Not built. |
| stop a cycle that meets a reference to an unlisted shard | It misses that shard's own tickets, migrations and outbox. Not built. |
| **wait for the operator's word** | Only a person knows which machines exist. It is asked for only when entries may have been lost. |

## Limits

- Nodes that were named as missing, but are only cut off, may go on serving. What both sides then do [can't be joined](bugs/recovery-3.md), but it is [kept and reported](bugs/recovery-2.md).
- A forced map that began on a former member, or with no survivor at all, is not void once the old epoch has gone on. No shard is lost, but programs are expired, and cycles wait.
- A shard that was only half founded, and that a lost map may have opened, waits for `recover SHARD`.
- If the only survivors were away for the whole of an earlier forced recovery, the epoch repeats. The numbers of cycles and [the ids of programs](bugs/recovery-5.md) don't: they pass any that a shard reports.
- A shard that a lost map may have opened is listed as open, and gets the fence a moment later. Until then an expired program can use it, though it can't link anything from another shard to what it makes there.
