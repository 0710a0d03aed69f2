# Checking leases independently

**Decision.** Judge the new channels by a logbook that each transaction signs, both in [the outside check](../tools/outside/README.md) and in `ExactlyOnceTest`. Let the mark of a repeat excuse nothing by itself.

## The problem

[Leases](message-leases.md) changed promise 10, and the tests changed with it, by the same hand. The old contract had needed excuses: any take in doubt could stand for a missing message.
The first change to the checks kept that excuse and added another, that any message which was marked as a repeat could come again, and in any order. A client that never acknowledged would have passed torture.

## What the checks now ask

- A plain receive records which message it has been handed before it returns. So a killed program excuses that one message, and no other.
- A message that was returned may come again only if its program was killed, expired, or closed in an outage. Torture knows less, and asks for some fault within five seconds of the first receive.
- A channel's only consumer must get repeats in order too.
- A transaction replaces the version of a page, and the audit reads every page. So it is known which have committed, even of killed programs, and each job must have exactly one.

To count effects in the heap, as `ExactlyOnceTest` does, is simpler, and needs no record. But it can't judge leases' times, attempts or order. The outside check can, and has real cuts of the network, but needs namespaces, so it is not in the suite. Both were kept.

## Planted bugs

| bug | the outside check, `--faults calm,kill` | `ExactlyOnceTest` |
|---|---|---|
| `acknowledged-twice` | 287 jobs took effect twice | not tried |
| `acknowledged-at-prepare` | **missed at first.** Then 109 jobs had no acknowledgement, and ten leases had ended before their time | not tried |
| a plain receive that releases one message in 97 | repeats with no cause | |
| `prepared-acknowledgement-not-held` | not tried | 5 effects were not made once |

The miss was the workload's. With 1,024 pages no transaction aborted once it had been prepared, so it did not matter what a prepare had done. The first queues now share 16 pages.
The second and third were planted together, and the third kept the audit from ending, so the lost jobs showed in the counts and not as a verdict.

## What reading the code found

All were found with no fault, and none by the runs above: [messages that were acknowledged unseen](bugs/unseen-acknowledgement.md), in three ways; a second wait that outlasted the first message's lease;
waits that counted against the deadline, or that a closed scope did not end; a body's exception that was believed after its lease had ended; and [refused sends](bugs/pipelined-beside-prepared.md).
Every one but the last was in the client's futures and clocks, which the simulator's jobs used in one way only.

These were aimed at, and held: a full shard; 65,536 leases, with the first released; the largest message; a batch of 5,904 acknowledged in any order; a root and channels on three shards in one commit; a channel that becomes garbage
under a lease; an only consumer's order through aborts and releases; and a close while every node is down. A guess that an overloaded client would drop the acknowledgements that it owes was wrong: they are never shed.

## The tests that changed with the design

| test | is its replacement as strict about data? |
|---|---|
| Torture's `ChannelCheck`, `ParcelCheck` and `ShellCheck`, and the outside judge | **No,** as above. `RepeatCheck` and `channels.py` restore it |
| Torture's audit, which now waits for killed programs to expire | Yes. In the run that had failed, the three objects too many were the cell, body and enclosure of a message that a killed program still had leased when the channel was emptied |
| The simulator's `ChannelWorkload` | Stricter: only a message's own acknowledgement excuses it |
| `ExpiredConsumersFuzzTest` | Stricter: no message may be handed over in place of arriving whole. It has one family of seeds where it had two, since there is no successor to be early or late |
| `AbandonedReceivesTest`, `CloseInAnOutageTest`, `CloseOnAFullShardTest`, `InheritedMessagesTest` (now `ExpiredReceiverTest`), `StarterTest`, `UnansweredPutBackTest` (now in `MessagesTest`) | Stricter: each case that took a message from an exception or a handler now needs it in its channel. The order among rivals is weaker, as the promise is |
| `ChannelsTest`'s receives, `PatientCloseTest` and `UnansweredTakesTest`, now `ReceivesTest` | Yes, by their cases' names. What has no counterpart was about putting back and inheriting |
| `LastRepliesTest` and `RequestsTest`'s putting back, now `LeasesTest`; `FullShardMovesTest`, `LateOutcomesTest`, `TransactionsTest`, `UnattendedCloseTest` (now `CloseWithoutAClusterTest`) | Yes |
