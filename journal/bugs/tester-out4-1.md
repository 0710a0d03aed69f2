# tester-out4-1: a message that points to objects can't go back if its client is slow to join again after an expiry

**Status.** Fixed, by [keeping a message in its channel until it is acknowledged](../message-leases.md). An expiry only ends the lease, so the message and all that it points to are whole however late the client comes back, and rule Q5 has gone.
The tests are `ExpiredReceiverTest.evenIfTheClientJoinsAgainLate`, which now also reads the enclosure after a collection, `AbandonedReceivesTest.andIfItJoinsAgainLate...` and `ExpiredConsumersFuzzTest`, which excuses nothing.

The rest of this page is of the earlier design, in which a take unlinked the message.

**Found by** a tester.

**How it showed.** Three receives had taken messages 1, 2 and 3, and were still reading them, when their program was evicted. Message 2 had the only reference to an object, which was freed. The client joined again.
At an exit, 1 and 3 went back, and 2 was only printed. At a `close`, that threw 2, and the next consumer got 1 afterwards.

**Cause.** A take makes the message's references its program's, and an expiry drops those. The successor couldn't tell whether the objects were still whole, so it might not put the message back. And it passed over that one, and put back the others.

**Fix.** *For the objects,* rule Q5 of [the collector](../../docs/internals/collector.md#collecting-through-an-outage). A program that expires or is evicted is fenced at once, as before, but counts as absent for 5 s more. So cycles go on, free what is newer, and spare all
that it held. Its successor asks the coordinator whether that is still so. If it is, the successor holds the references, and gives out or puts back the message like any other. No cycle that spares them is complete, so promise 4 counts just what it did.

To have the shard pin the takes that are not acknowledged was the first idea. But a message that is being read, or kept, has been acknowledged, so every receive would have needed a release. And a pin outlasts complete cycles, which breaks promise 4.

The objects are still lost if:

- the successor has not asked within 5 s, as after a long cut or pause, or has not learnt by then what an unanswered take found;
- the coordinator changes in that time, since the next one keeps nothing;
- some program is expired early to make room, which ends the wait for all;
- an earlier expiry was over 10 s ago, and every cycle since has lacked some program, as when expiries follow one another or one program stays silent ([crash-loop-cycles](crash-loop-cycles.md)).

No protocol saves them after a long cut. Take any, and a run in which it hands such a message to a receive. Cut the program off just before the hand-over. In run A the hand-over happens, and the program then dies. In run B the receive is given up an instant
earlier, and the program lives. Until it is heard again the cluster sees the same in both. In A the object is garbage once the program has expired, and must go at some time. So it goes in B too, if the cut lasts until then.
A longer wait only moves that time, as a longer lease does. A program that can't accept this asks never to expire.

Nor can any message go back for a program that has expired and asked never to rejoin, or from a take that the shard [has forgotten](tester-back-3.md).

*For the order,* where a message can't go back: a caller of `close` is given the earlier messages too, so 1 and 2, and only 3 goes back. With no caller, all that can go back still do.

That misses a `close` in the program's own shutdown hook, which a tester found (tester-exit-4): it threw 2, and the next consumer got 1 and 3. The client's hook had begun closing, and had put 1 back before there was a caller.
It can't know that one will come: hooks run side by side, and none can wait for the others. To keep 1 for a caller that never comes would lose it, and so would it lose 2 to keep that from one that does. `stayOpenAtExit` leaves the closing to the program's hook.
This now takes one of the cases above as well, since otherwise 2 goes back too.

**Tests.** `ExpiredConsumersFuzzTest` expires consumers in mid-take while cycles run back to back, with successors that are early, late, or meet faults. It fails without the wait; if the cycle that is under way is not abandoned; if the coordinator always says yes;
if the successor takes an answer that a later cycle has overtaken; and if the wait has no bound. `InheritedMessagesTest.andIfThereIsNoHandler...` was expected to fail, and now passes. `UnansweredTakesTest` has the client's part.
The tests of a message that can't go back now make their successor late (`LateSuccessor`), or have the coordinator refuse it, and assert what they did.
[On real processes](../../results/outside.md), `expire_in_mid_take` now loses nothing at its evictions. It still does at its cut, which lasts 3 s past the lease: the clients took about two more to hear of their expiries, and then had to join.

`UnansweredTakesTest.butNoEarlierMessage...` fails without the fix of the order. `aCloseReportsWhatPointsToObjects...` asked for the wrong order, and now has its two messages the other way round; its old case is `unlessThereIsNoCaller...`.
`InheritedMessagesTest.evenIfTheClientJoinsAgainLate` and `UnansweredTakesTest.aCallerThatComesLate...` are expected to fail.

**Cost.** No cycle is complete for 5 s after an expiry or an eviction, or for 10 s after the first of several, so older garbage waits that much longer, and a shard that is nearly full may refuse allocations meanwhile. A program that closes, or is expired early, costs nothing.
A receive after an expiry may wait up to 5 s for the coordinator. Protocol: one word for `ASK`, which an older node refuses; the message is then handed over as before. No format changes.
A caller that ignores what `close` throws loses the earlier messages too.
