# admitted-puts-refused: a map's puts are let in, and then their own requests are refused

**Status.** Open.

**Found by** an independent check.

**How it showed.** With a Java heap of 256 MiB, 2,700 `putAsync` calls of 20 KB on an indexed map were all let in. Some then threw `RefusedException` for want of heap. Nothing is lost.

**Cause.** From reading the code: since [uncounted-calls-outgrow-heap](uncounted-calls-outgrow-heap.md), waiting values can take the client's whole share. Their requests then have only the reserve.

**What is left to try.** Let a call's requests use the room that its value has taken. To stop counting the values would let them fill the Java heap again.

**Tests.** `AdmittedValuesTest.thereIsRoomToSendEveryValueThatWasLetIn` is expected to fail.

**An unfinished attempt** let a put's requests use the room that the put had taken. In one run on real processes all 2,700 puts were stored, where 186 had been refused. It is not merged, since no test was run on it. With or without it, an indexed flood beside 80 MB of other data ran out of a 256 MiB heap in one run of two.
