# crash-loop-cycles: a program that died again and again stopped complete cycles

**Status.** Fixed. It came with the fix of [tester-out4-1](tester-out4-1.md), and was never released.

**Found by** a tester, on real processes.

**How it showed.** A program with a lease of 5 s was killed every 9 s. No cycle was complete for as long as that went on, and another program got a `HeapFullException` with 11% of the heap live.

**Cause.** Rule Q5 keeps what expired programs held for 10 s at most, and then waits for a cycle before it keeps more. Any cycle that kept nothing would do, even one that lacked the next dead program, which was silent and not yet expired.
That one's expiry then began another 10 s. The test of the bound evicted programs that were alive, so none was ever silent.

**Fix.** Only a cycle that lacks no program will do. This only makes Q5 keep less, so it can't harm safety: a successor is told when nothing was kept.

**Tests.** `ExpiredConsumersFuzzTest.andThoughProgramsDieAllTheTime` fails without the fix. The tester's script now has 16 complete cycles in 80 s, and no refusal.

**Cost.** While some program stays silent, only the first 10 s of expiries have anything kept. A later successor can't put back a message that points to objects, as before Q5.
