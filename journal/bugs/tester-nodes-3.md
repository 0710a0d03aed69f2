# tester-nodes-3: a wide object that got shorter made every cycle give up

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Two threads popped and pushed the last of 200,000 remote references, 20 times a second. No cycle was completed, with no
fault.

**Cause.** A wide object that lost any field gave the barrier all its references, which overflowed the remote SATB queue. That is needed
only if it becomes narrow.

**Fix.** While it stays wide, its fields are compared. That changes what an entry does, so new entries carry a flag, and those of disk
version 4 are replayed as they were. [A shift of all its fields](shifted-wide-object.md) still counted as cutting them, and was mended later.

**Tests.** `LargeObjectWritesTest.soDoThoseThatDropTheLastField` and `butNotInALogOfVersion4`. `RewrittenEdgesTest`, unchanged. In one run of the tester's
script every cycle that began was completed. In one on the old code 2 of about 22 were, which the script passes too.

**Cost.** Format: a flag in each entry's first byte, within disk version 5.
