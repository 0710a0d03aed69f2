# overlooked-shard: torture's operator did not force a shard that status told it to

**Status.** Fixed.

**Found by** torture, seed 913.

**How it showed.** A node was gone for good, and a second was killed four seconds after the first's replacement had begun. Three shards needed an
operator, as the manual says. Torture forced two, and reported that promise 8 was broken by the third.

**Cause.** The check's mistake. It looked for a silent node among a shard's members, and the map had already moved that shard off the node. Status did
say what to run.

**Fix.** It also forces a shard of which status says that. As before, it does so only in a round that lost a node, after 30 s, and relaxes no check of data. That was checked independently. The same run also broke promise 5, which this does not touch.

**Tests.** None: the case takes that timing, which a seed does not repeat.

**Cost.** None.
