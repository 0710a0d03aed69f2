# A message stays in its channel until it is acknowledged

**Decision.** To receive is to lease. The message stays linked in its channel, and only an acknowledgement unlinks it. `scope.receive` acknowledges once it has returned the message,
`tx.receive` puts the acknowledgement in the commit, and `lease` leaves it to the caller. The rule is T2 in [docs/internals/collector.md](../docs/internals/collector.md), and the steps are at the top of `ChannelQueues`.

## The problem

A take unlinked the message, so for a moment the client had the only copy. Three kills of a worker lost 32 of 10,000 jobs, and a pause in mid-receive freed what a confirmed message pointed to.
Every fix made that moment shorter or handed the message to someone else: [keeping it](bugs/client-4.md), [putting it back](bugs/stranded-messages.md), a successor that
[asked what its predecessor had taken](bugs/tester-back-3.md), [five seconds of grace](bugs/tester-out4-1.md) in the collector, and a `close` that [could wait for ever](bugs/close-on-a-full-shard.md).
Four bugs stayed open, and three had proofs that no fix was possible. The proofs were right. They all assumed that a message must arrive exactly once *at a program*, which no protocol gives.
What can be exact is its effect *on the heap*.

## The options

The choices below were made by reasoning, and only the chosen ones were built.

**Where a lease is kept.**

1. *Move the cell to a list of leased ones.* A fence would then change references in channels that may be garbage, and half swept, and the barrier would bring them to a mark's notice.
2. *Stamp the holder and the end in the cell, and link cells both ways.* A fence must find its program's leases without a pass over the heap, so this needs an index as well. Every waiting message would grow by 24 bytes.
3. **Leave cells where they are, with only the attempt in them, and keep leases in a table.** This was chosen. The attempt fits in the unused half of the long that has the message's type, so stored channels keep their layout.
   The table has the previous cell of each leased one, which makes an acknowledgement from the middle cost the same as one from the head. Ending a lease changes one long and no reference.

A message that comes back is at the head because it never left. The price is a search past the leased cells, once after each return, which a cursor spares all other leases. It is bounded by the limit on leases.

**What the length and the capacity count.** If they counted leased messages, a transaction that receives from a full channel and sends to it could never commit when the channel is a participant,
and a length read just after a receive would depend on whether the acknowledgement had landed. So they count only messages that wait, as they did. To count leased ones against the capacity [was tried later, and undone](bugs/channel-outgrows-capacity.md).

**A send at a participant.** The first idea was to link the cell at the prepare, marked as pending, and let senders pass each other. That is not serializable: T1 prepares its send, T2 prepares one behind it,
T2 commits having read what T1 then overwrites, and the queue says that T1 came first. To link at the decision is no better, since decisions from two homes arrive in any order. So a prepared send locks the tail.
To keep that rare, a transaction's home is the shard of its first send, as it always was, and only a second shard's channels, or a change of a root, bring the lock. Consumers wait for it only at an empty channel, and [a few pipelined sends are refused](bugs/pipelined-beside-prepared.md).

**How long a transaction's lease lasts.** With no time, a killed worker's job would wait for that program's lease, which is ten minutes by default. A transaction has a deadline anyway, so its lease ends one or two seconds after that.
The time for which it waits for its first message is added to its deadline. Otherwise `tx.receive` with a timeout of 30 s would be refused after 5.

**A message that finds nobody.** It used to be kept for 10 ms, for the program's next receive, which needed roots of its own. Now it is released at once. A channel's only consumer still gets every message in order,
because the requests that were in flight at the release give their messages back too. The price is that a repeat's mark means "may have been seen", and not "was seen".

**`UnreturnedMessagesException` and `closeUnattended`.** Nothing can throw the one, and the other would be `close`. To keep them would be code that is there only so that old programs compile, and would leave
those programs with a handler for lost messages that can never run. To give the exception to a `close` whose acknowledgements were not answered was rejected too: old handlers do the work again. So both are gone, with a step in the changelog.

## What went wrong on the way

- The first client acknowledged when completing the caller's future had returned true. That is wrong as soon as completions are queued, since a cancel can still win, and the message would be lost. Now only the way in which
  the future has ended decides. A scope that closes just after its receive has returned asks the same question, or it would release what its caller has.
- Any answer served the call that had waited longest, as before. But a receive can now be refused while its request is in flight, so a later call could get a message that was leased before it began, unmarked and out of order.
  A call now takes only what was leased after it began.
- A program that leaves is not fenced until the next cycle, which on an idle cluster is minutes. One whose `close` could not release its messages now says so as it leaves, and is fenced at once.
- An independent check found [two ways in which a transaction acknowledged a message unseen](bugs/unseen-acknowledgement.md), both through futures. The simulator's jobs never gave up a future, so it had missed them.
- Torture emptied its channels while a killed program's leases were still running, and then counted those messages as garbage. Its audit now waits for that program to expire. Under the old design they had been lost, and excused.
- The simulator's old check excused one missing message for each receive that had no answer. The new one excuses a message only for an acknowledgement of its own.

## The evidence

The simulator plays all three ways of receiving under every fault, and 1,500 seeds passed. `ShardFuzzTest` holds the shard to a model of leases, and of prepared sends and acknowledgements. Each planted bug was caught:

| planted bug | caught by |
|---|---|
| `prepared-acknowledgement-not-held`, `acknowledged-twice`, `attempt-not-raised`, `sent-at-prepare` | seed 1 |
| `acknowledged-at-prepare` | seed 4 |
| `attempt-not-compared`, `attempts-lease-apart` | seed 5 |
| `prepared-send-not-pinned` | seed 37 |
| `lease-outlasts-fence` | seed 106 |
| `prepared-send-unseen`, `root-not-locked` | `LeasesTest`. They were not tried under seeds |

The outside check kept every promise that it checked, in 482,529 calls, with `--seed 7 --faults returned_messages_with_a_rival,expire_in_mid_take,exit_with_kept_messages,close_with_kept_messages`. The first two used to break promise 10.

## The cost

A plain receive is now two requests, though its caller waits for only the first. One program emptied a channel on three local nodes, whose data was in memory. The two builds ran alternately on five cores of a busy machine, so the figures are rough.

| receives a second | `8f28e373` | `1f297345` |
|---|---|---|
| one thread | 588, 599, 687 | 511, 721, 961 |
| 256 threads | 57,453, 56,748, 52,963 | 31,117, 42,452, 50,641 |

To put one turn's acknowledgements in one request should win some of that back, and has not been tried.
