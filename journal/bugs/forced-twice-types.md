# forced-twice-types: if the roots' shard is forced twice into the same epoch, two types can get one number

**Status.** Open, but much narrower.

**Found by** review of the fix for [tester-tools-16](tester-tools-16.md), and then on real processes. A tester found what the first fix left.

**How it showed.** Two sites were down in turn, and at each the directory and the roots' shard were forced into epoch 1. One declared `Apples` and
made one with 111 on a healthy shard. The other declared `Pears`, and got the same number. A program then read that object as `Pears[pears=111]`.

**Cause.** Each forced recovery skipped a fixed eighth of the type numbers that were left, so two from the same registry went on from the same place.

**Fix.** Two were made. A directory that may have lost entries waits for an operator's word that every node has been started. Until then, if the
roots' shard has been forced, no type is added or changed. So if any member of the first past is left, the two pasts meet first. If none is left,
nothing remembers that past, and the second recovery looks just like a first. For that case the skip now has one of 255 lengths, so one new type in
each past matches once in 255 times, and more types more often. To rule it out, an object would have to carry more than its 16 bits of type.

**Tests.** `AfterALossTest.noTypeIsNewUntilEveryNodeHasBeenStarted` and `TwoPastsOfTypesTest.eachPastSeldom...` fail without the fixes. The operator
of `AfterALossTest`'s other cases now gives the word too. `TwoPastsOfTypesTest.orEver` is expected to fail.

**Cost.** Availability: until the word, `declare` refuses a type or a field that the heap lacks, also one that the recovery lost, unless a running
program has put it back. A recovery uses up to half as many more numbers. The API gains `Driftwood.awaitsNodes`.
