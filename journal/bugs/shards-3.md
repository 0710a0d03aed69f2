# shards-3: two-round commits on a wide object made every cycle give up

**Status.** Fixed.

**Found by** review.

**How it showed.** Transactions changed one field of an object with 200,000 references. No cycle of 140 was completed, with no fault.

**Cause.** Each decision gave the barrier every reference of the before-image, and an abort or a new image every reference of the object.
Eleven of them overflowed the remote SATB queue, though they cut no edge.

**Fix.** `EdgeWriter` compares the two images, and tells the barrier only of the edges that go. A before-image's local edges are all still
told, since G8 needs that and they fill no queue. A wide object that loses fields loses all its edges, as a scan may be half way through it. (Now [only if it becomes narrow](tester-nodes-3.md).)

**Tests.** `LargeObjectWritesTest`. `RewrittenEdgesTest` checks that no edge slips past a scan by moving.

**Cost.** A rewrite compares its references while a trace runs. The log's entries now queue other marks than before, which is one reason for
disk version 4.
