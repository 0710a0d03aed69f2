# false-recalls-block-deletes: after a program had lied, no named collection could be deleted

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program told the roots' shard for 5 s that there had been very many recalls, and left. Every later removal of a collection's root was refused, even after all nodes had restarted.

**Cause.** Every shard took the count of recalls from programs, by at most 2^24 in a request. A liar could send those by the thousand, and an honest recall then had to raise each other shard one round trip at a time.

**Fix.** From protocol 10 the roots' shard seals its count and its list of recalls, with a key that its leader puts in the log. A shard takes a sealed count in one step, and no other. The client passes those bytes on unread, so it did not change.

The roots' shard still takes a step from the count that a program says it has seen. To end that was weighed, but it is the only way to catch up with a shard that was lied to before the upgrade, and a count that is too high now costs nothing.

**Tests.** `FalseRecallsTest`. The script passes, once its own client says version 10 in its hello.

**Cost.** Eight more bytes in two requests. A recall that meets shards on both sides of the switch is refused, and begun again.
