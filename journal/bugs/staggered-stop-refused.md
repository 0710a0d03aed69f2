# staggered-stop-refused: `convert` refuses sound old data whose nodes were stopped seconds apart

**Status.** Accepted, as the price of the check for [two-stops-converted](two-stops-converted.md).

**Found by** an independent check.

**How it shows.** Six nodes of format 3 that were stopped 6 s apart are refused. The error names `--allow-staggered`, which turns that check off, and the changelog has the step.

**Cause.** Those formats record nothing that tells one slow stop from two.

**What is left to try.** Nothing is known. The old bug lost confirmed writes, and so was worse.

**Test.** `OneStopTest`.
