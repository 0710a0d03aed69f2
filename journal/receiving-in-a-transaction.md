# Receiving in a transaction

**Decision.** A transaction receives only by a call that blocks. A program that can't block leases the message, and calls `tx.acknowledge`. `Transaction.receiveAsync` has gone.

## The problem

A commit must acknowledge the messages that its body has had, and no others. A call that returns a message has given it to the body. A future that completes with one may have given it to nobody:
its stage can time out, lose a race, wait for an executor, or be combined with a future that fails. `receiveAsync` tried to tell which from outside, and each rule was broken by the next check:

| rule | what broke it |
|---|---|
| The future has completed | [unseen-acknowledgement](bugs/unseen-acknowledgement.md) |
| It was joined, or has a stage | [timed-out-stage-is-acknowledged](bugs/timed-out-stage-is-acknowledged.md) |
| And no stage was ended from outside | [foreign-stage-is-acknowledged](bugs/foreign-stage-is-acknowledged.md), [combined-receive-is-acknowledged](bugs/combined-receive-is-acknowledged.md) |
| Every stage has passed the value on | [timeout-on-receive-fails-commit](bugs/timeout-on-receive-fails-commit.md) |
| Or the message was read, or is in the body's result | [seen-message-refuses-commit](bugs/seen-message-refuses-commit.md) |

By then it took two subclasses of `CompletableFuture` and a reflective search of the body's result, 329 lines in all. No rule can be right, since a future is not told whether another future's function ran.

## Options

- **Count `attempt()` as reading.** One more guess, and `isPresent()` is the JDK's. Not built.
- **A form with a callback,** which acknowledges if the function returns. It is exact, but the function's own result is a future again, and the same mistakes then lose the work in silence. It adds nothing to a lease. Not built.
- **Remove it.** Chosen. With a lease the program says which message it has used, in the same body as the work.

A program that leases gives up two things. It chooses the lease's length itself, and a lease that ends is its to retry.

## What is left

`TransactionLeases` has no future that a program can reach. A message is *withheld* until its decoding returns, and then *taken*. If a read that the decoding needs is refused, the next receive gets it again.
Threads that share a transaction may still receive at once. If one is still receiving when the body returns, the transaction fails, whether or not a message has come.

## Checking it

The simulator's jobs had been the only caller outside tests, so the blocking call that programs use had never been simulated. Seven jobs in ten now block in `tx.receive`, on the threads that the collections' workload already had.
The rest lease and acknowledge. The logbook and its audit are the same. In 150 seeds, 2,227 jobs ended, 556 messages went to a second attempt, and no seed failed. Seeds that play jobs draw other numbers than they did.

The tests of the guesses went with them: 15 in `UnseenMessagesTest`, and five in `ReceivesTest`. The bugs' files still name them.
