# tester-out4-1: a message that points to objects can't go back once its program has expired

**Status.** Open. The order is fixed, except for a `close` that comes after the JVM's exit has begun closing (tester-exit-4, below). That the objects can't be saved is shown only for a long cut.
A short hold, like a ticket's, would save them for a program that rejoins at once. It was not built, because it would weaken promise 4.

**Found by** a tester.

**How it showed.** Three receives had taken messages 1, 2 and 3, and were still reading them, when their program was evicted. Message 2 had the only reference to an object, which was freed. The client joined again.
At an exit, 1 and 3 went back, and 2 was only printed. At a `close`, that threw 2, and the next consumer got 1 afterwards.

**Cause.** A take makes the message's references its program's, and an expiry drops those. The successor can't tell whether the objects are still whole, so it may not put the message back. And it passed over that one, and put back the others.

**Fix.** For the order: a caller of `close` is given the earlier messages too, so 1 and 2, and only 3 goes back. With no caller, all that can go back still do.

That misses a `close` in the program's own shutdown hook, which a tester found (tester-exit-4): it threw 2, and the next consumer got 1 and 3. The client's hook had begun closing, and had put 1 back before there was a caller.
It can't know that one will come, and to keep 1 for a caller that never does would lose it. `stayOpenAtExit` leaves the closing to the program's hook.

For the objects, none. The argument holds for a long cut only. Take any protocol, and a run in which it hands such a message to a receive. Cut the program off just before the hand-over. In run A the hand-over happens, and the program then dies. In run B the receive is given up an instant
earlier, and the program lives. Until it is heard again the cluster sees the same in both. In A the object is garbage once the program has expired, and promise 4 has it gone within three cycles. So it goes in B too, unless the successor
is heard sooner, and nothing makes sure of that: the cut may last, and cycles may follow one another at once.

A shard that kept each taken message alive until its program or a successor had spoken would therefore keep a dead program's garbage for ever. One that kept it for a fixed time, as a ticket would, breaks promise 4 for that long, and still loses
the objects after a longer cut. It would save a program that is back soon, as after an eviction, for a release of every message that is received. That was not built. A longer lease does the same for cuts and pauses.

Nor can any message go back for a program that has expired and asked never to rejoin, or from a take that the shard [has forgotten](tester-back-3.md).

**Tests.** `UnansweredTakesTest.butNoEarlierMessage...` fails without the fix of the order. `aCloseReportsWhatPointsToObjects...` asked for the wrong order, and now has its two messages the other way round; its old case is `unlessThereIsNoCaller...`.
`InheritedMessagesTest.andIfThereIsNoHandler...` and `UnansweredTakesTest.aCallerThatComesLate...` are expected to fail.

**Cost.** A caller that ignores what `close` throws loses the earlier messages too.
