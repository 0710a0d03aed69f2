# admitted-puts-refused: a map's puts are let in, and then their own requests are refused

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** With a Java heap of 256 MiB, 2,700 `putAsync` calls of 20 KB on an indexed map were all let in. Some then threw `RefusedException` for want of heap. Nothing is lost.

**Cause.** From reading the code: since [uncounted-calls-outgrow-heap](uncounted-calls-outgrow-heap.md), waiting values can take the client's whole share. Their requests then have only the reserve.

**Fix.** A value is let in only while there would be room to send all that are waiting at once, to one shard. So values may take three fifths of the client's share, and their requests half of their loop's. A put that does not fit is refused as it is made.

Two other ways were weighed. To let a request use its value's room leaves a third copy uncounted, which is probably what ran the heap out below, and each queue on its way would have to know of it. To have the puts wait for a window of bytes would put those for a healthy shard behind those for one that is away.

Other calls that fill the share meanwhile can still have a put's request refused, with no effect.

**Tests.** `AdmittedValuesTest.thereIsRoomToSendEveryValueThatWasLetIn`, with one loop and with sixteen. `ClientMemoryTest.putsThatHaveYetToSendTheirValuesAreCounted` now demands that all which were let in are stored, where it asked for one. It expects 12 to 15 to be let in, where it had 20 to 50.

In the case that showed it, 1,635 of the 2,700 were let in, and all of those were stored.

**Cost.** A burst is refused sooner: with 256 MiB, after about 1,600 puts of 20 KB, where 2,700 were let in.

**An earlier attempt** let a put's requests use the room that the put had taken. In one run on real processes all 2,700 puts were stored, where 186 had been refused. It was not merged, since no test was run on it. With or without it, an indexed flood beside 80 MB of other data ran out of a 256 MiB heap in one run of two.
