# client-4: an interrupted receive took a message, which was lost at close

**Status.** Fixed.

**Found by** review.

**How it showed.** A busy consumer lost one message at each `shutdownNow` and close.

**Cause.** Takes were started for receives that had been given up, `receive` posted its call before it looked at the interrupt, and nothing at close looked at the messages that were kept.

**Fix.** One rule: a message that is taken reaches a caller or goes back. No take is made for a receive that has ended, and one that has not left is recalled. An interrupt waits up to a second for a take that has left, and returns its message. What is kept goes back to the head of the channel, by the new operation `PUT_BACK`, when the client closes or lets go of the channel. `close` waits up to three seconds for takes and for that. A receive that is still waiting then gets its take's message. Putting that back too was tried, and the simulator showed another consumer taking a later message first (seed 309).

**Tests.** `LostMessagesTest`, `ChannelsTest`, `EndingCallsTest.t2ACancelledReceive...`; `ShardFuzzTest` has the operation. `StoppedConsumersFuzzTest` fails on all its seeds without the fix. On real processes its script showed the bug on the old code, and not in one run on the new.

**Cost.** Protocol and log: one operation. An interrupt can take a second, and a close three more, while the channel's shard is away. A channel can pass its capacity by what is put back. Such a message can reach another consumer after a later one has.
