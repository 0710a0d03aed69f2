# slow-learner: a learner of a busy shard gained slowly on its log, or not at all

**Status.** Fixed.

**Found by** the simulator, at seeds 775 and 2701915.

**How it showed.** A shard was moved twice after a fault, and had not been repaired after a minute. Its second learner got a copy of 15 KB,
and then 1.2 MB of log at the pace of a backlog.

**Cause.** There were three.
- A learner is owed the log's growth on top of the pace, but what it was owed was capped at one append. So the part of a larger entry or
  batch beyond that counted as backlog. It was a fifth of the growth here. Where it is more than the pace, the learner never catches up.
- A learner got one small append in each turn of its leader. A leader with no time to spare can add more than that to the log in a turn.
- The copy was of the last checkpoint, however old. With a small state, nearly all of a repair was spent on a log that a new one would cover.

**Fix.** All of the growth counts, and a turn may send a learner twice as much as a voter. And
if a learner's backlog is eight times the state, and over an eighth of `checkpointLogBytes`, the
leader writes a checkpoint and sends that. It does so once for each learner, so that a slow one is not sent copies for ever.

**Tests.** `RepairPaceTest.aLearnerGainsOnALogOfLargeEntries`, `aLearnerGainsOnALeaderWithLongTurns` and
`aLearnerGetsAFreshCopyInPlaceOfALogManyTimesAsLong` fail without it. Each seed passes with only this change to the code at which it failed.

**Cost.** One more checkpoint and copy of a small state in some repairs. A learner that has stalled gets what was logged meanwhile unpaced,
as a voter does. Neither was measured.
