# tester-programs-1: a call of several writes said that it had no effect, when it had some

**Status.** Fixed.

**Found by** a tester

**How it showed.** On a full heap, `HeapList.setAll` in a scope threw `HeapFullException`, which means that nothing happened. Its first page
had been overwritten.

**Cause.** It writes a page at a time, and passed on a later page's refusal as its own. Building and dropping an index did the same, and a
late page was turned into a refusal on purpose.

**Fix.** Once such a call may have written, a refusal becomes `PartlyDoneException`, and an expiry or a closed scope says
`mayHaveTakenEffect()`. All three calls can safely be repeated.

**Tests.** `PartlyDoneTest`, `LateOutcomesTest.collectionsGiveTheirOwnResultsOrARefusal` and
`UnfinishedIndexTest.anIndexIsReadyOnceItsMapIsOpenThoughAProgramDiedWhileDroppingIt`. The second had asked for the refusal, and now asks
for the truth and reads the list too.

**Cost.** A program that repeats these calls on `RefusedException` must catch the new exception as well. That includes `open` and `create`
of a map whose index has to be built.
