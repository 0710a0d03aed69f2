# security-6: tickets that never ended took all of a shard's places

**Status.** Fixed.

**Found by** review.

**How it showed.** A program issued 16,384 tickets with a life of millions of years, and left. No other program could issue one on that
shard again, and what they held was never freed.

**Cause.** A ticket's life had no bound, and only its bytes can end it early.

**Fix.** A life is at most a day. So what a sender leaves behind ends by itself. No command ends a ticket sooner: that would break the
promise that it lasts its life.

**Tests.** `LimitsTest`, and `ShardModel` has the rule.

**Cost.** A program that asks for a longer life gets `BadArgumentException`, and must use a root or a map. A hostile one can still keep
others from issuing tickets on a shard for a day.

This narrows the API and no promise. Promise 3 says that a ticket lasts its stated life, and every ticket that is issued still does: a longer life is refused
before there is a ticket, with no effect and by the limit's name, and is never cut short. No document offered a life without bound. Nor can one be had
back. A ticket that must last its life and that nobody else may end keeps its place and its objects for as long, which was the bug, against promise 15.
