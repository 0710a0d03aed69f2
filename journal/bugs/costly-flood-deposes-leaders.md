# costly-flood-deposes-leaders: a flood of costly calls deposes one leader after another

**Status.** Open.

**Found by** `CreditTest`, when the record of protocol 10 changed its schedule. It had passed by luck: the release fails it on 2 of 6 seeds. It was not tried on real processes. An independent check counted 8 failures in 20 cases at the release, and 13 on newer code, which is too few to show or rule out a regression.

**How it showed.** Calls became 50 times as costly under load. Twenty seconds later, terms were still rising, and most calls failed at their deadline.

**Cause.** A window of credit held the loop for long enough to cost an election. Each new leader granted 128 KiB before it had timed anything. Its first round trips included the backlog, so it also took a second for their proper length, and granted a second's work.

**Attempts.** These were tried, on 14 seeds:

| | seeds with failed calls |
|---|--:|
| Limit the grants within a round, and leave work out of the first target | 8 |
| Also grant 16 KiB at first | 6 |
| Charge nothing in the simulator for repeated replies, on the guess that its model was at fault | 11 |
| Limit within a round, 16 KiB at first, and at most 100 ms | 3 |
| The same with 2 KiB at first, and a limit from the first frame on | 0 |

The last looked like a fix. But on newer code one seed of seven still had failed calls, and three did slightly less than the 80% of capacity that the test asks for. With 150 or 200 ms in place of 100, 9 of 24 seeds failed. It changes every overload's behaviour, so it was taken out again. The history has it.

**What is left to try.** A frame of up to 512 requests runs in one turn, whatever it costs. Bound a turn's work for programs by time, so that no window can cost an election.

**Test.** `CreditTest.norDoesOneOfCallsThatAreThirtyOrFiftyTimesAsCostly`. It has the two cases that used to pass on seed 1 alone.
