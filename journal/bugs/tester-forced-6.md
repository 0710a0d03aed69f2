# tester-forced-6: after a loss, a list refused sets below its size

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A list grew past its first page in the time that a forced recovery lost. That page went back and the header did not. `set` and
`handle` at the lost elements failed with a `BadArgumentException`, for good.

**Cause.** The first page grows as appends fill it. The header said that it was full, so no append came to it again.

**Fix.** In a cluster that has had a loss, a program that first finds such a page grows it to its full size. The lost elements are null, as they are
on any other page.

**Tests.** `AfterALossTest.aListWhoseFirstPageWentBackTakesWritesThere` fails without the fix.

**Cost.** After a loss, one more read for each long list that a program opens. The first call on a page that went back needs room for it.
