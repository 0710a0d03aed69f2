# tester-client-1: a collection's iterator that was asked again after a refusal skipped entries

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Two of three nodes were paused in mid-scan. `hasNext` was refused, and asked again later. The iterator ended normally, with 1,976 of 3,000 elements.

**Cause.** A scan had moved past a page or a leaf before it waited for that, or for its values.

**Fix.** Both kinds of scan are streamed by `Batches`, which fails for good once any read or decoding has failed.

**Tests.** `StreamedValuesTest.anIteratorThatWasRefusedDoesNotGoOnWithoutWhatItFailedToRead`. The reproduction on node processes exited with 1 before the fix, and three times with 0 after it.

**Cost.** After a refusal a scan has to be begun again.
