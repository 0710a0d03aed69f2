# Checking transactions from outside

**Decision.** In torture's ledger every write puts a fresh version in its object, having read the one before, and every attempt is a line of the record.
So the serialization graph is known, and strict serializability is a topological sort with real time added. Eleven planted bugs are caught, each by the check meant for it.

## Why not the sum alone, or a search

A sum is kept by write skew and by a stale read: the planted `write-skew` needs the graph. A search over orders was not tried, since a round has thousands of attempts, and some
of unknown outcome. With versions, an unknown attempt has committed exactly if a committed one saw its version, or its message arrived. Attempts are recorded, and not calls, because
an attempt that lost must have no effect, though its call goes on to succeed. A transaction's message is then a send with its attempt's outcome, for the check that channels already had.

## Stopping a program in mid-commit

A pause at a random instant seldom finds locks. So torture pauses the victim, reads the end of its record, and lets it go on unless a commit is pending there. On a
machine with a load of 35, the longest wait of any other call in 13 strikes was 269 ms: the participant's patience, and little more. With a patience of 1.5 s planted, it was over 2 s.
A program whose patience has grown is not tested, and can break the 1 s; the promise says so.

## The limit beside a paused node

A call on a locked object may wait for its home's election and then for the decision. Its limit of 1.5 s was set before any run, and the 1 s stays for all other calls.

## What it found

No wrong answer. Its first runs broke the promises about time, on a machine with a load of 80 to 165, and the first guess was that crowding explained it all. It explained why attempts
took 100 ms, but not why two callers needed ten of them. That was [a bug in the backoff](bugs.md#two-opposed-transactions-aborted-each-other-for-as-long-as-they-kept-in-step), and its test met
[another](bugs.md#on-a-slow-network-new-shards-never-opened). The runs are in [results/](../results/torture-notes.md#transactions).

Not covered: the asynchronous `transact`, named roots in a transaction, and typed lists, except as the untyped paths that they use.
