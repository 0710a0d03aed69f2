# shuffled-wide-object: shuffling the references of a very wide object often enough makes cycles give up

**Status.** Open.

**Found by** a trial of the fix for [shifted-wide-object](shifted-wide-object.md). It is what is left of that.

**How it showed.** On three processes with 3 million objects, two objects of 200,000 references to another shard were shuffled 14 times a second in all. 21 of 25 cycles were completed, and with
a small heap 45 of 45. A longer mark could lose every one. Nothing is lost.

Seed 2827408 of the simulator, at `8334d3ba`, fails in the same way with no wide object: it draws a queue of ten references, and not a million, which overflows in nine cycles of one
outage. Each begins a new outage boundary, and the check allows four. It was left as it is.

**Cause.** `KeptRefs` finds runs, so each shuffle counts as cutting every edge, and the remote SATB queue fills faster than it drains (G7).

**Fix.** Not made. An exact set of the new image's references would mend a shuffle, but would lengthen [a pause that is too long already](wide-barrier.md), and would do nothing for writes that
really replace every reference. Those come under promise 4's limit of two million unanswered marks.

**Tests.** `BeforeImageCostTest.andWritesThatReverseTheFields`, expected to fail.

**Cost.** None.
