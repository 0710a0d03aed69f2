# forced-twice-types: if the roots' shard is forced twice into the same epoch, two types can get one number

**Status.** Open.

**Found by** review of the fix for [tester-tools-16](tester-tools-16.md), and then on real processes.

**How it showed.** Two sites were down in turn, and at each the directory and the roots' shard were forced into epoch 1. One declared `Apples` and made one with 111 on a healthy shard. The other declared `Pears`.
Both got the number 61964. The later past was kept, and a program that asked for that object as `Pears` got `Pears[pears=111]`, and no `WrongTypeException`.

**Cause.** Each forced recovery skips a fixed eighth of the type numbers that are left, so two from the same registry go on from the same place.

**Fix.** None has been tried yet. A skip of a drawn length would make it rarer, but there are only 4,064 numbers, so it would still happen about once in some hundreds of such recoveries, or more often with many new types.

**Tests.** `TwoPastsOfTypesTest`, as a known bug.

**Cost.** None yet.
