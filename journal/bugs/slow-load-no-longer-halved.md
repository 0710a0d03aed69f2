# slow-load-no-longer-halved: a load over a slow link failed where it used to go on in smaller chunks

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** At 5 Mbit/s, a load of 2,000 rows of 1 KB failed with "no time left for another attempt, after 1".

**Cause.** [load-outlasts-deadline](load-outlasts-deadline.md) knew of a lost race only by a second attempt. A chunk that waited for its turn until its deadline never made one.

**Fix.** The refusal says that it followed a lost race. To halve whenever the chunk's reads were answered was weighed, but a shard that it only writes may be the one that is down.

**Tests.** `LoadInAnOutageTest.butAChunkThatLosesItsFirstRaceTooLateForAnotherIsHalved` fails without the fix. It takes a real refusal of that kind from another transaction, and throws it in the chunk's first attempt, so that it depends on no link's speed.

**Cost.** None.
