# timeout-on-receive-fails-commit: a timeout on a receive made its transaction fail every time

**Status.** Fixed. It was in no release.

**Found by** an independent check.

**How it showed.** A body put `orTimeout` on its `receiveAsync`, as the manual advises, got the message in time, and counted it without looking inside. The transaction failed with `BadArgumentException`. So did one that returned the message inside a record.

**Cause.** The fix for [foreign-stage-is-acknowledged](foreign-stage-is-acknowledged.md) wanted every stage of the receive to have used the message up. A timeout chains a hidden `whenComplete`, which only passes it on. And the body's result was searched only if it was a list.

**Fix.** A `whenComplete` or `exceptionally` from which nothing follows counts neither for the body nor against it. It is marked when it is made, since it may not have run when the body ends. To accept every last stage that has ended was rejected, since `allOf` can wait for one unnoticed. The result is searched through records, optionals, collections, maps and arrays.

**Tests.** `UnseenMessagesTest.andOneThatIsOnlyCountedBehindATimeoutOnTheReceive`, and the three after it.

**Cost.** A body that never reads its message, and returns it inside an object of another kind, must still join the receive. To search every object was rejected, since one that held the transaction would always lead to the message.
