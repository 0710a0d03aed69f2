# former-stop-strands-object: an object was out of reach while a shard that it had passed through was down

**Status.** Fixed, once protocol 10 is in force.

**Found by** an independent check.

**How it showed.** A program remembered an object on a shard that it had since left. While that was down, its calls were refused, though the birthplace and the present shard were well.

**Cause.** Only the remembered shard could say that the hint was stale.

**Fix.** While it is silent, the program asks the birthplace too (T8).

**Test.** `StrandedObjectsTest.anObjectThatOnlyPassedThroughItIsFoundThroughItsBirthplace`.

**Cost.** Up to two reads a second for each migrated object that a call is waiting for.
