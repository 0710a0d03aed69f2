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
