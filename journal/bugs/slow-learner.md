# slow-learner: a learner of a busy shard gained slowly on its log, or not at all

**Status.** Fixed.

**Found by** the simulator, at seed 775.

**How it showed.** A shard was moved twice after a fault, and had not been repaired after a minute. Its second learner got a copy of 15 KB,
and then 1.2 MB of log at the pace of a backlog.

**Cause.** There were two.
- A learner is owed the log's growth on top of the pace, but what it was owed was capped at one append. So the part of a larger entry or
  batch beyond that counted as backlog. It was a fifth of the growth here. Where it is more than the pace, the learner never catches up.
- The copy was of the last checkpoint, however old. With a small state, nearly all of a repair was spent on a log that a new one would cover.

**Fix.** All of the growth counts. And if a learner's backlog is eight times the state, and over an eighth of `checkpointLogBytes`, the
leader writes a checkpoint and sends that. It does so once for each learner, so that a slow one is not sent copies for ever.

**Tests.** `RepairPaceTest.aLearnerGainsOnALogOfLargeEntries` and `aLearnerGetsAFreshCopyInPlaceOfALogManyTimesAsLong` fail without it.
Seed 775 passes with only this change to the code at which it failed.

**Cost.** One more checkpoint and copy of a small state in some repairs. A learner that has stalled gets what was logged meanwhile unpaced,
as a voter does. Neither was measured.
