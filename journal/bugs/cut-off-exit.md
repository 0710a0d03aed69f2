# cut-off-exit: a program that exits while it is cut off takes with it a message that it had not yet put back

**Status.** Open, for a message that points to objects when its program has expired, and for a program that is killed. No protocol can save those: see below. The rest is fixed.

**Found by** the outside check, seed 3811. It is what is left of [stranded-messages](stranded-messages.md).

**How it showed.** A program cancelled three receives whose takes had succeeded, lost its network at once, and exited. Two messages had gone back, and
the third never came. After 30 s the client gave all three to the handler of uncaught exceptions, which only printed them.

**Cause.** For about 10 ms, and a write for each 64 KB that went back, the program had the only copy. And a close gave up after 30 s, whether or not anybody would be given the messages.

**Fix.** A close gives up on a message only if it can hand it to the program's code: to a caller of `close`, or to a default handler of uncaught exceptions.
Otherwise it goes on trying, joins again if it has expired, and the JVM waits for it. Spring closes the client in that way too (`closeUnattended`). So that it waits only
for what can succeed, a receive that is [still reading](closed-while-reading.md) is ended, and a put-back that the shard calls a bad argument is not repeated.
And up to 1 MiB goes back in one request, or 64 KB once the shard has said that it is full.

**What is left, and why.** Take any protocol, with any number of rounds, and a run in which it hands a message to a receive. Cut the program off just before the hand-over. It can't know that yet,
so there are two runs. In A the hand-over happens. In B the receive is given up an instant earlier. Nothing that the program sends from then on arrives, so the cluster sees the same in both, and must do the same.

1. *The program is killed while it is cut off.* If the cluster ever gives the message out again, it arrives twice in A, against promise 10. If it never does, it is lost in B. That is why the shard does not keep a message
   as lent and take it back when the program ends. Promise 10 chooses the loss: "a message dies with a program that dies holding it". A program that calls `System.exit` on the client's loop is as good as killed.
2. *It stays cut off for longer than its lease, and the message has the only reference to an object.* In A that object is garbage once the program has expired, and promise 4 has it freed within three cycles. So it is freed in B too,
   and a cut may last longer than that. Only the message's longs and bytes are then left. They are handed to the program's code if there is any to take them, and otherwise printed. The client does so after any expiry, since it can't tell whether the objects are still whole.

The same goes for any message of a program that has expired and asked never to rejoin, and for a take that the shard [has forgotten](tester-back-3.md).

The argument needs B, so the other way out is to refuse to give up a receive whose take has left. That was tried for `cancel`, which then returned false and let the message reach the future. But a caller that cancels
need not look at its future again, and `receive` has always promised to keep the message for the next one. With such a caller all 18 runs of `StoppedConsumersFuzzTest` lost messages, from 1 to 39 of 150, where they lose none now. It takes no fault to lose them so.
Nor would it help a scope that closes. And a take whose reply is cut off would still lose its message with the program, whoever was waiting.

**Tests.** `AbandonedReceivesTest.evenIfItIsAwayUntilTheJvmHasGone`, `StarterTest.aMessageThatCannotGoBack...` and `PatientCloseTest` fail without the fix. `InheritedMessagesTest.andIfThereIsNoHandler...` shows the second case, and is expected to fail.
On real processes, with the shard away for 40 s, the old code lost the message, and the new one exited when the shard was back and lost none: one with a reference, and one whose program was evicted meanwhile.
The outside check asked a program with no network to exit within a minute and to lose nothing, which by the first case can't both be had. A program that says that it has messages in hand is now given its network back after that minute, and must then exit.

**Cost.** Availability: a JVM with such a message in hand does not exit until the shard is back, and never if the cluster is gone for good. It says so after 30 s, and has to be killed. To keep the limit of 30 s, call `close`, or set
a default handler. One that only logs loses the message, as does a caller that ignores what `close` throws. The API gains `closeUnattended`. No format changes.
