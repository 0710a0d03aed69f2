# running-python-misses-widening: a tool that ran through a widening dropped entries

**Status.** Fixed. No release had it.

**Found by** an independent check of the heap's notes of widths.

**How it showed.** A deploy widened a map's keys to `Double` while Python ran. It read two keys that differ past a float's digits as one, and wrote that back. Its `add` kept to the limit of an `int`.

**Cause.** The gateway's reading of the declarations was old. It dropped repeats by their rounded look, before it had met the digits that make it read again.

**Fix.** Only exact repeats are dropped, and the rounded look is deleted. An `add` to a narrow number goes by a reading that is at most a second old.

**Test.** `ClasslessValuesTest.aReadingFromBeforeAWideningDropsNoElement`. The `add` has none of its own.

**Cost.** Up to one reading of the declarations a second, while a tool adds to a narrow number.
