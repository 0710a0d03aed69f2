# tester-kept-3: an index build that met a limit said that it had had no effect

**Status.** Fixed.

**Found by** a tester.

**How it showed.** One value had too many keys. `open` threw a `BadArgumentException`, but the index was half built, and other programs'
writes failed until it was dropped. `setAll` did the same with a bad handle on its second page.

**Cause.** Only refusals, expiries and closes were told apart once a call of several writes had made one.

**Fix.** Any other error of the library's is then a `PartlyDoneException` too, with the same words. Remove the value and open the map again,
or drop the index.

**Tests.** `PartlyDoneTest.aBuildThatMeetsALimit...`.

**Cost.** Such a failure has another type.
