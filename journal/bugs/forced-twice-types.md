# forced-twice-types: if the roots' shard was forced twice into the same epoch, two types could get one number

**Status.** Fixed.

**Found by** review of the fix for [tester-tools-16](tester-tools-16.md), and then on real processes.

**How it showed.** Two sites were down in turn, and at each the directory and the roots' shard were forced into epoch 1. One declared `Apples` and
made one with 111 on a healthy shard. The other declared `Pears`, and got the same number. A program then read that object as `Pears[pears=111]`.

**Cause.** Each forced recovery skips a fixed eighth of the type numbers that are left, so two from the same registry go on from the same place.

**Fix.** A directory can use a shard's epoch again only if it has lost entries, and it then waits for an operator's word that every node has been
started. Until that word, if the roots' shard has been forced, no type is added or changed. So two pasts can't both add one, unless the word was
false. A skip of a drawn length would still have matched once in some hundreds of times.

**Tests.** `AfterALossTest.noTypeIsNewUntilEveryNodeHasBeenStarted` fails without the fix. The operator of that class's other cases now gives the word
too. The known bug's test asked for a drawn skip, and this replaces it.

**Cost.** Availability: in that time `declare` refuses a type or a field that the heap lacks, also one that the recovery lost, unless a running
program has put it back. The API gains `Driftwood.awaitsNodes`.
