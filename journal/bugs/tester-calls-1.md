# tester-calls-1: a message that could not be put back was lost at an orderly close

**Status.** Fixed.

**Found by** a tester.

**How it showed.** On a full heap, a consumer cancelled a receive and closed. `close` took 3 s, logged a warning, and the message was gone. An outage of over 3 s would do the same.

**Cause.** To put a message back was to allocate it again, and others had used the room that the take freed. What was still kept at the end of `close` was dropped.

**Fix.** `PUT_BACK` carries its message, and may pass the shard's limit by a sixteenth, up to 16 MiB. What still cannot go back is thrown from `close` or `closeAsync`, in an `UnreturnedMessagesException`, which says of each whether it may be back after all. Such a message's references are void, since the program has left. Where the JVM's exit closes the client, or `close` is called on its loop, there is nobody to throw to, and only a warning: see [stranded-messages](stranded-messages.md). A take that is never answered is still in doubt, as promise 10 says.

**Tests.** `RequestsTest.t2AMessageGoesBackToAFullShard...`, `ChannelsTest.messagesThatCannotGoBack...` and `thoseWhoseWayBack...` fail without it. `ShardFuzzTest` models the overdraft.

**Cost.** Protocol and log: the operands of `PUT_BACK`. A shard can be that much over its limit, which no promise forbids: new objects are still refused at the limit. `close` can throw, and the API gains that exception.
