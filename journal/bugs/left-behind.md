# left-behind: a program that has gone can keep others from issuing tickets for a day

**Status.** Open.

**Found by** review of the documents. It is what is left of [security-6](security-6.md) and [security-8](security-8.md).

**How it showed.** A program with a token issues all of a shard's 16,384 tickets, and leaves. Others are refused tickets there until those end. Its
places and unclaimed replies stay too, until its lease ends or it is evicted. Promise 15 says that others are served once a sender has gone.

**Cause.** Promise 3 says that a ticket lasts its life, whatever becomes of its issuer.

**Fix.** None keeps both promises, since the tickets' room is finite. A share for each token would protect only other tokens, and was not tried.

**Tests.** `LeftBehindTest`, expected to fail.

**Cost.** None.
