# timing-8: one old abort doubled a program's patience for good

**Status.** Fixed.

**Found by** review.

**How it showed.** On a slow network a program was paused in mid-commit four times, with 100 good commits between. Another's read waited 1.4
s from the second time on.

**Cause.** Patience was halved only after a commit that took under an eighth of it, and on a slow network none does.

**Fix.** Any good commit brings it down to one and a half times what that commit took. The least patience is three rounds, not four, since with four the wait on such a network still passed a second now and then.

**Tests.** `PatienceTest`.

**Cost.** On a slow network a commit that is held up is aborted a round sooner.
