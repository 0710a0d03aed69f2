# forced-twice-types: if the roots' shard is forced twice into the same epoch, two types can get one number

**Status.** Fixed, by removing its cause. No shard is forced on within a cluster any more. Two sites that each accept a loss [make two clusters](../salvage.md),
with different ids and secrets, and nothing of one can reach the other (`SalvageTest`).
Within one line of clusters, the [founding](../founding.md) waits for every shard, with all outboxes empty and no program running, and gathers the highest type number in use. That closes each case under "What is left".
The tests are `TypesAfterALossTest`, which loses the registry twice and once wholly, and `FoundingStepsTest`. The planted bug is `founding-misses-messages`.

What follows describes the design before that.

**Found by** review of the fix for [tester-tools-16](tester-tools-16.md), and then on real processes. A tester found what the first fix left.

**How it showed.** Two sites were down in turn, and at each the directory and the roots' shard were forced into epoch 1. One declared `Apples` and
made one with 111 on a healthy shard. The other declared `Pears`, and got the same number. A program then read that object as `Pears[pears=111]`.

**Cause.** Each forced recovery skipped a fixed eighth of the type numbers that were left, so two from the same registry went on from the same place.

**Fix.** There are three parts.

- A directory that may have lost entries waits for an operator's word that every node has been started. Until then, if the roots' shard has been forced, no type is added
  or changed. So if any member of the first past is left, the two pasts meet first.
- If none is left, the objects can tell (H8). Each copy of a shard notes which declared types it has held, messages included (`UsedTypes`). Once the roots' shard has been forced,
  a program asks every node before it gives out a number, and passes over those that are in use (`TypesInUse`). One copy of a shard is enough, and it needs no leader. That also covers a
  recovery which lost more types than it skips.
- For an object that nobody can show, the skip has one of 255 lengths.

**What is left.** The object is not seen if every copy of its shard is down, still loading, or silent for 2 s; if it is only in entries that those have yet to apply, or in a
transaction's outbox; or if a program of the first past makes it later, before it is expired. The nodes are asked once for a declaration, even if another recovery comes before it is written. One new type in each past then matches once in 255 times, and more types more often.
To wait for every shard would stop all declaring for as long as any one is down, and would still miss the last case. Nothing that a recovery knows can rule it out, neither a clock nor
its members: there are more possible pasts than 4,064 numbers, and neither hears of the other.

**Tests.** These fail without the fixes: in `AfterALossTest`, `noTypeIsNewUntilEveryNodeHasBeenStarted` and `noTypeGetsTheNumberOfAnObjectThatIsLeft`;
and `TwoPastsOfTypesTest.eachPastSeldom...`. `ForcedTwiceTest` has a copy that is loaded from a checkpoint. The operator
of `AfterALossTest`'s other cases gives the word too. `TwoPastsOfTypesTest.orEver`, in which no object is seen, is expected to fail.

**Cost.** Availability: until the word, `declare` refuses a type or a field that the heap lacks, also one that the recovery lost, unless a running
program has put it back. A recovery uses up to half as many more numbers. The API gains `Driftwood.awaitsNodes`. In a heap whose roots' shard has ever been forced, a new type
takes a question to every node, and 2 s if one is down.
Protocol: the command `used-types`. No version is raised, since an older node refuses a word that it does not know, and then counts as silent.
