# stall-taken-for-overload: calls were refused just as a stall of half a second ended

**Status.** Fixed.

**Found by** a comparison with `c0f53b60` in the simulator, to see whether `9c65d49a` had slowed the recovery from a stall.

**How it showed.** Every disk stalled for 500 ms, under writes with a deadline of 2 s. At 30,000 a second, 267 to 452 calls were then refused, in either release. At 3,000 a second, 3 to 5 were, and none in `c0f53b60`.
Stalls of 200 and 900 ms, and a start from idle at either rate, refused nothing. Both releases were quick again within 52 ms, on each of three seeds. Requests cost no time in that scene, so it says nothing of code that has yet to be compiled.

**Cause.** The client judges how long a queue will take by its round trip. The first answers after a stall have taken all of the stall, so for a few milliseconds the queue looked like a steep overload.

**Fix.** In a queue that has gone 300 ms with no answer, the rule for a steep overload goes by how long calls have really waited. The first try took 400 ms for a stall, and missed one that was barely so long.

That still missed a stall during which any read was answered, which is nearly every real one. The test had one read a second, and passed by luck until the simulator's schedule changed. So each lane now notes its own silence too.

**Test.** `SlowClusterTest.norAreTheCallsThatGatherWhileEveryDiskStalls`, in which 1,244 calls were refused before; and `norWhileReadsGoOnThroughTheStall`, in which 235 were.

**Cost.** An overload that begins with a stall may be refused later. No format changes.
