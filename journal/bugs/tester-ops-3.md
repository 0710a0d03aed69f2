# tester-ops-3: a node that had lost its newest log file counted as a witness

**Status.** Fixed.

**Found by** a tester.

**How it showed.** Two nodes confirmed a write. One was then gone for good, and the other's newest segment was moved out, which the manual
counts as one lost disk. `recover --gone` said "Nothing confirmed can be lost", and the write was lost.

**Cause.** Nothing outside the segments said which was the newest, so the loss of that one looked like a crash just before it was begun.

**Fix.** A named record follows each segment's first sync with its number. If start-up finds no segment as new, every copy on the node
counts as not whole until it has rejoined, like one that is being refilled. It is still used, since it may be the best that is left. Nothing
waits for the record, so a crash within moments of a new segment, and then the loss of just that file, went unseen until [tester-raft-4](tester-raft-4.md).

**Tests.** `RefilledDiskTest.norDoesOneThatHasLostTheNewestPartOfItsLog`. `StorageTest.diskUseIsBoundedAndSparesAreShed` now counts the
record's two files. The record's writes shift every simulated run. On the commit where this fix was first tried, `OverloadTest.soDoPlanners` then
had refusals take 66 ms, against its limit of 50, and two changes to `AdmissionQueue` did not cure that. It passes on the commit where the fix landed, with nothing
done for it, and the cause was [found later](busy-loop-window.md).

**Cost.** Two small syncs for each segment, off the log's queue; not measured. Format: the record `head`.
To mend a damaged log by hand is to remove the segments written since, which now counts as a lost disk too. So after all three of a group's nodes are mended, it
needs `recover --force`. That is a change, and the manual now says so. `ReadErrorsTest.copiesThatAreAllDamagedAreKeptAndCanBeMended` expected three disks
that had been set back to go on unaided. It now takes that step, and still reads back every confirmed write. Checked independently.
