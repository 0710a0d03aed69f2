# costly-flood-deposes-leaders: a flood of costly calls deposes one leader after another

**Status.** Fixed.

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

**Fix.** The plan was to bound a turn's work by time. It turned out that applying had such a bound, of 5 ms, but that each acknowledgement which committed something began a slice of its own. A trace showed two frames of 150 ms in one turn. The fix has three parts, here on 16 seeds with calls 50 times as costly. Each row builds on the one before.

| | seeds that fail | done in those that pass, of the capacity |
|---|--:|--:|
| A leader's slices in one turn share that time | 8 | 88% to 93% |
| The pool cuts its grants as soon as it has timed costly work, grants 16 KiB until it has timed any, and never more than 250 ms of work | 2 | 86% to 94% |
| A frame of over 16 requests has at most an eighth of the window, even before the shard has named a bottleneck | 0 | 87% to 94% |

Without the first part, the other two left no failed call in the flood's second ten seconds, but did only 79% to 82%, since followers answered between long turns. That is probably what the earlier attempts ran into.

Leaders are no longer deposed one after another. The frames that are already on their way can still cost an election at the onset, as on 4 of those 16 seeds. That is [costly-frame-deposes-leader](costly-frame-deposes-leader.md).

**Tests.** `CreditTest.norDoesOneOfCallsThatAreFiftyTimesAsCostly` and `orThirtyTimes`, unchanged.

**Cost.** A burst from rest goes in up to eight frames where it went in one. A new leader's first reply grants 16 KiB, not 128. A shard whose round trips take over 250 ms can't be kept wholly busy. A leader reads its clock twice more whenever it applies. Speed on real processes was not measured. No format changes.
