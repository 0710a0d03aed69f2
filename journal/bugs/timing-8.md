# timing-8: one old abort doubled a program's patience for good

**Status.** Fixed.

**Found by** review.

**How it showed.** On a slow network a program was paused in mid-commit four times, with 100 good commits between. Another's read waited 1.4
s from the second time on.

**Cause.** Patience was halved only after a commit that took under an eighth of it, and on a slow network none does.

**Fix.** Any good commit brings it down to twice what that commit took.

**Tests.** `PatienceTest`.

**Cost.** None.
