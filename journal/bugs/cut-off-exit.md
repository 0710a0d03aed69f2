# cut-off-exit: a program that exited while it was cut off took with it a message that it had not yet put back

**Status.** Fixed, unless the message points to objects and the program expires, which is [tester-out4-1](tester-out4-1.md). A program that is killed still loses what it holds, as promise 10 says.
So does a consumer that is still in a receive at SIGTERM while its shard is paused: it exits in seconds, the receive fails with `mayHaveTakenEffect`, and what its unanswered take found is lost.
A close that could hand the message to somebody still gave up, until [tester-out5-1](tester-out5-1.md). The fix caused three hangs: [tester-exit-1](tester-exit-1.md), [tester-exit-2](tester-exit-2.md) and [tester-exit-3](tester-exit-3.md).

**Found by** the outside check, seed 3811. It is what is left of [stranded-messages](stranded-messages.md).

**How it showed.** A program cancelled three receives whose takes had succeeded, lost its network at once, and exited. Two messages had gone back, and
the third never came. After 30 s the client gave all three to the handler of uncaught exceptions, which only printed them.

**Cause.** For about 10 ms, and a write for each 64 KB that went back, the program had the only copy. And a close gave up after 30 s, whether or not anybody would be given the messages.

**Fix.** A close gives up on a message only if it can hand it to the program's code: to a caller of `close`, or to a default handler of uncaught exceptions.
Otherwise, while it has one in hand, it goes on trying, joins again if it has expired, and the JVM waits for it. Spring closes the client in that way too (`closeUnattended`). So that it waits only
for what can succeed, a receive that is [still reading](closed-while-reading.md) is ended, and a put-back that the shard calls a bad argument is not repeated.
And up to 1 MiB goes back in one request, or 64 KB once the shard has said that it is full.

**Why no protocol can help a program that is killed.** Take any protocol, with any number of rounds, and a run in which it hands a message to a receive. Cut the program off just before the hand-over. It can't know that yet,
so there are two runs. In A the hand-over happens. In B the receive is given up an instant earlier. Then kill it. Nothing that it sent after the cut has arrived, so the cluster sees the same in both, and must do the same.
If it ever gives the message out again, that arrives twice in A. If it never does, that is lost in B. So the shard can't keep a message as lent and take it back when the program ends. Promise 10 chooses the loss: "a message dies
with a program that dies holding it". A program that calls `System.exit` on the client's loop is as good as killed.

The argument needs B, so the other way out is to refuse to give up a receive whose take has left. That was tried for `cancel`, which then returned false and let the message reach the future. But a caller that cancels
need not look at its future again, and `receive` has always promised to keep the message for the next one. With such a caller all 18 runs of `StoppedConsumersFuzzTest` lost messages, from 1 to 39 of 150, where they lose none now. It takes no fault to lose them so.
Nor would it help a scope that closes. And a take whose reply is cut off would still lose its message with the program, whoever was waiting.

**Tests.** `AbandonedReceivesTest.evenIfItIsAwayUntilTheJvmHasGone`, `StarterTest.aMessageThatCannotGoBack...` and `PatientCloseTest` fail without the fix.
On real processes, with the shard away for 40 s, the old code lost the message, and the new one exited when the shard was back and lost none: one with a reference, and one whose program was evicted meanwhile.
The outside check asked a program with no network to exit within a minute and to lose nothing, which by the argument above can't both be had. A program that says that it has messages in hand is now given its network back after that minute, and must then exit.

**Cost.** Availability: a JVM with such a message in hand does not exit until the shard is back, and never if the cluster is silent for good. It says so after 30 s, and has to be killed. To keep the limit of 30 s, call `close`, or set
a default handler. One that only logs loses the message, as does a caller that ignores what `close` throws. The API gains `closeUnattended`. No format changes.
