# starved-by-hasty-writes: a stream of plain writes with a deadline of under a second can starve a transaction

**Status.** Open. The case that was found is fixed.

**Found by** an independent check.

**How it showed.** As [starved-by-plain-writes](starved-by-plain-writes.md), with a deadline of 1 s on the adds. Hardly any transaction with a body of 300 ms committed.

**Cause.** A call gave way to any claim for a quarter of its deadline, and to a firm one for half. A firm turn is safe only for the difference, which was 250 ms.

**Fix.** A call gives way to any claim for a fifth of its deadline, and to a firm one until 300 ms are left, or half if that is later. So a deadline of 1 s leaves a whole turn of 500 ms.

What is still open: shorter deadlines leave less, down to three tenths of the deadline. If the body is longer than the writes' deadline, either they are refused or the transaction loses. To refuse them was rejected, since programs whose writes succeed with the last release would fail. Until an upgrade is finished no claim is firm.

**Tests.** `TakingTurnsTest.evenIfTheirDeadlineIsOnlyASecond`. `orShorterThanItsBody` is expected to fail.

**Cost.** A call with a deadline between 0.6 and 1.5 s has less of it left after a firm turn, so a pause at that moment gets it refused sooner.
