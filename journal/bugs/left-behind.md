# left-behind: a program that has gone can keep others from issuing tickets for a day

**Status.** Open.

**Found by** review of the documents. It is what is left of [security-6](security-6.md) and [security-8](security-8.md).

**How it showed.** A program with a token issues all of a shard's 16,384 tickets, and leaves. Others are refused tickets there until those end. Its
places and unclaimed replies stay too, until its lease ends or it is evicted. Promise 15 says that others are served once a sender has gone.

**Cause.** Promise 3 says that a ticket lasts its life, whatever becomes of its issuer.

**Fix.** For programs that share a token, none keeps both promises. A shard can't tell a newcomer from the sender come back with the same token. So a rule that always has a ticket for a newcomer
gives the sender any number of them. Each must be remembered for its life, and room is finite.

A share for each program was tried: 16,384 each, and twice that for a shard. The test then passed, but a sender that connected twice shut others out as before, so it was not kept.
Nor would a share for each token do, or any other count of tickets. In the same trial a program filled a shard with a list, issued **one** ticket for it, and left. After collection, another
program's allocation there was refused. Promise 3 forbids freeing the list. Only quotas on what a token's tickets can reach would protect other tokens, and a mark does not know whose an object is.

**Tests.** `LeftBehindTest`, expected to fail.

**Cost.** None.
