# tester-back-2: an `open` that had built one index said that it had no effect

**Status.** Fixed.

**Found by** two testers, on real processes. The second also showed it for a `setAll` with a null on its second page.

**How it showed.** With two new indexes and room for one, `open` built the first and threw `BadArgumentException`. Running programs could
then not write to the map. An index's function that threw did the same, with its own exception.

**Cause.** The fix of [tester-kept-3](tester-kept-3.md) took each index for a call of its own, and knew only the library's exceptions.

**Fix.** The limit is checked for all the indexes before any is built, and all their steps are one. Whatever is thrown after that becomes a
`PartlyDoneException`, with its cause.

**Tests.** `PartlyDoneTest.noIndexIsBuiltUnlessThereIsRoomForAll` and `soDoesOneWhoseFunctionThrows` fail without the fix.

**Cost.** None.
