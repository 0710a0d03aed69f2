# false-cycle-hides-reports: one mark of a cycle that had not begun made `why` overlook every program

**Status.** Fixed.

**Found by** an independent check, from reading.

**How it showed.** In a test, after a `MARK` with a huge cycle number, a search for referrers left out a program that had reported the object.

**Cause.** `Referrers` keeps the reports of the highest cycle that it has heard of, and took that number from programs.

**Fix.** It is not told of a mark whose cycle the shard has yet to begin.

**Tests.** `OperatorQueriesTest.aMarkOfACycleThatHasNotBegunHidesNoLaterReport`.

**Cost.** None.
