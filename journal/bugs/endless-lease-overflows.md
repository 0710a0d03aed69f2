# endless-lease-overflows: an endless lease threw `ArithmeticException`

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** `Options.lease(ChronoUnit.FOREVER.getDuration())` threw.

**Cause.** It was turned into milliseconds without the cap that the other options' times have.

**Fix.** It has that cap, of about 30 years.

**Test.** `OptionsTest.anEndlessLeaseIsCappedAsOtherTimesAre`, which failed without the fix.

**Cost.** None.
