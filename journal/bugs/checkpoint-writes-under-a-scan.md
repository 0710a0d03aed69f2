# checkpoint-writes-under-a-scan: the second thread could take a blank's old bytes for an object

**Status.** Fixed. No release had it.

**Found by** an independent reading of G15, which listed every writer of the heap's memory and asked who closes the gate for it.

**How it showed.** It had not, in any run. With a checkpoint on one thread and a scan on another, a test met it in a tenth of a second: a blank had the edges of an object
that had been swept from its cell. In fresh memory those bytes can be anything, so a node could have sent marks to no shard, read past a page, or exited. It hid no edge, since a blank has none.

**Cause.** A blank's cell in a run is not written until it must be. A checkpoint writes it, from `HeapRecords.writeObject`. That changes no object, so it did not pass through `Heap.beforeChange`, and the gate
stayed open. The slot's bit is set before its cell is written. The simulator runs a loan's steps between the loop's, and never inside one, so it could not see this.

**Fix.** `Cells` closes the gate whenever it writes blanks. The same reading found that `Words` replaced its array of origins with no fence, though a scan follows an origin before it asks the gate.
That is harmless on x86, and could have ended a node on ARM. It has a fence now, and no test.

**Tests.** Two in `ScanBatchTest`: one with a script, and one on two threads. The bug is planted under this name.

**Cost.** A loan that meets such a slice of a checkpoint waits for the next entry, or leaves its batch to the loop. It was not measured.
