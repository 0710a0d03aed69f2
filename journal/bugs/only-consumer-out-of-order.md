# only-consumer-out-of-order: after a cancelled receive or lease, messages came out of order

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** One thread, which now and then gave up a receive, got messages in orders such as 44, 45, 46, 42.

**Cause.** A transaction counted a message as given even if a cancel then won the race for its future. Outside transactions, the guard against overtaking covered only plain receives, and only requests with the same terms.

**Fix.** When a message goes back that no caller has had, all of the program's requests in flight to that channel go back too, whatever their terms. So does one that is answered while such a release has to be sent again. No call asks until those have all ended, or two with different terms would send back each other's messages for ever. A message that a caller has had and released does not do this, since it would raise `attempt()` for sound messages whenever one job failed.

In a transaction, a receive takes the earliest leased message that no other receive has, and how the future has ended decides whether it has one.

**Tests.** `UnseenMessagesTest`.

**Cost.** A lease that is given up can make the other messages on their way come again as repeats, as a plain receive always did.
