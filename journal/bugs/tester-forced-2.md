# tester-forced-2: after a recovery with a loss, programs disagreed about types

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** One program had declared a type in the lost entries, and another declared it afterwards. Neither could read the other's
new objects. If the lost declaration had only added a field, and another field was then added in its place, objects showed the one as the
other. A lost constant of an enum let in a version that lacked it.

**Cause.** A schema kept its numbers for ever. It put its lines back in the background ([tester-tools-2](tester-tools-2.md)), but never read
the registry again. And a field has no number that could be skipped.

**Fix.** A schema whose program was [evicted](tester-forced-1.md) for a loss on the roots' shard puts its lines back and declares itself
again, before it is next used (`Redeclaring`). If that conflicts, it throws `DeclarationException`. One that meets a skipped number reads
the registry again.

If no program that knows a lost field is left, nothing in the heap says that there was one. So after such a loss `declare` refuses to add a
field to a type from before it, until some program has vouched for its records with `Schema.declareAfterRecovery`. A constant needs no such
word, since it is stored by name.

**Tests.** Three cases of `AfterALossTest`, which fail without the fix: of a type, a field and a constant.

**Cost.** That call, once after each such recovery, before any older type can gain a field. Once a cluster has had a loss, every later forced
recovery of the roots' shard counts as one. A schema's first use afterwards waits for the roots' shard, or is refused if it is on the client's loop.
