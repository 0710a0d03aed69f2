# setting-decides-replicated-state: members could differ by a setting, or by an error's words

**Status.** Fixed.

**Found by** an independent check, from reading.

**How it showed.** It did not. It would have in a rolling upgrade to a release that changed `maxRemoteSatb`, or reworded an error.

**Cause.** Each member gave up a cycle by its own bound on the remote SATB queue. And an error's text is in a recorded reply, whose length decides which later requests find room.

**Fix.** From protocol 10 the leader puts its bound in the log (`ShardSettings`), and the text in a write's reply is padded or cut to a length that depends only on the outcome. To record a code and its numbers was weighed. It would make a format of each of some sixty errors, where this needs none. Members of two releases may still hold different words, on which nothing depends.

Under protocol 9 both must stay as they are, and `CollectorSettings` and `Limit` say so.

**Tests.** `OnlyTheLogDecidesTest`.

**Cost.** A refusal at a limit takes 128 bytes, and one for a bad argument 512.
