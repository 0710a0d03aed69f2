# restore-repeats-ids: a restored cluster gave new objects the ids of those made after the backup

**Status.** Fixed. What this fix missed is [restore-repeats-busy-ids](restore-repeats-busy-ids.md).

**Found by** an independent check.

**How it showed.** A program made 20 objects after a backup, and kept their ids. In the restored cluster, the next 20 objects got exactly those.

**Cause.** A restore drops later writes as a salvage does, but only a salvage began a new era (H2).

**Fix.** Rule H9. At the first step of every founding, each word of slots skips the same number of generations: from 65,535 to 131,070 the first time, as the new cluster's id decides. The former cluster would have had to reuse a slot that often since the backup to reach them. Two restores of one backup almost always skip different numbers. Each skip is a part of what is left of the first half of the era's counts, so no number of restores can use them up.

To begin an era at each restore was the first idea, and would be exact for one restore. But there are only 15, salvages need them, two restores of one backup would share one, and an era makes the collector and the indexes distrust a heap that is whole.

**Tests.** `AdoptionTest`. The simulator's founding scene now fails if a restored shard repeats one of the first cluster's references, where it used to excuse every founding with no loss. At first it judged new shards too, and 3 of 400 seeds showed that the fix had overlooked those.

**Cost.** It changes what a record does, so it begins with protocol 10. A founding spends up to an eighth of the references that a shard can ever give out in its era, and all foundings together at most half.
