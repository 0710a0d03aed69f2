# one-put-async-fills-heap: one putAsync moved every held record into a large table

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program with 256 MB held five million points, and ran out of memory in a `putAsync` of one more. The last release did not.

**Cause.** The copy that `putAsync` makes asks whether its original was read. To answer, `ReadRecords` undid all bundles, and put each record in a weak table at 80 bytes.

**Fix.** Bundles stay whole, and their members are found by an `IdentityBag`, at about 5 bytes each. Young records have a table that lasts only until the next collection, so a program that reads and copies by turns gets bundles too.
To ask only when the answer is needed was weighed, but the copy would have to keep its original, with its arrays and handles.

**Tests.** `HeldRecordsTest.thoseOfAClassThatIsGivenToPutAsyncFit` fails without the fix. The case that first showed it passes on real processes.

**Cost.** The first such call hashes every record of the class that the program holds. See [held-records-fill-heap-again](held-records-fill-heap-again.md) for those that are in no bundle.
