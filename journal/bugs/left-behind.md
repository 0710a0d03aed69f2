# left-behind: a program that has gone can keep others from issuing tickets for a day

**Status.** Open. One token can no longer take the tickets of another.

**Found by** review of the documents. It is what is left of [security-6](security-6.md) and [security-8](security-8.md).

**How it showed.** A program with a token issues all of a shard's 16,384 tickets, and leaves. Others are refused tickets there until those end. Its
places and unclaimed replies stay too, until its lease ends or it is evicted. Promise 15 says that others are served once a sender has gone.

**Cause.** Promise 3 says that a ticket lasts its life, whatever becomes of its issuer.

**Fix.** For programs that share a token, none keeps both promises. A shard can't tell a newcomer from the sender come back with the same token. So a rule that always has a ticket for a newcomer
gives the sender any number of them. Each must be remembered for its life, and room is finite.

A share for each program was tried: 16,384 each, and twice that for a shard. The test then passed, but a sender that connected twice shut others out as before, so it was not kept.

Each token now has 16,384 tickets on a shard, and all together four times that. The leader logs a write with its link's token (`WRITE_WITH_TOKEN`), so every member counts alike. A relay
passes the token on with a write, or a program would have a second share through one. Programs with no token share one, which also has the tickets from before the upgrade.

No count of tickets protects the shard's room. A program can fill a shard with a list, issue **one** ticket for it, and leave, and promise 3 forbids freeing the list.
Only quotas on what a token's tickets can reach would protect other tokens from that, and a mark does not know whose an object is.

**Tests.** `TicketSharesTest`, and `RelayTest.ticketsThatComeThroughARelayCountForTheirToken`. Two are expected to fail: `LeftBehindTest`, for one token, and
`TicketSharesTest.oneTicketLeavesAnotherTokenRoomForAnObject`.

**Cost.** Format: disk version 7 and wire version 8, so the upgrade stops the cluster and its programs. Versions 4 to 6 are read. Only in a secured cluster, a write takes four bytes more in the log, a relayed
one carries the token's digest, and a checkpoint has four bytes more for each ticket, of which there may be four times as many. It was not measured.
