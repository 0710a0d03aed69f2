# tester-raft-5: a log and its end record that had both lost their tails counted as a witness

**Status.** Fixed.

**Found by** a tester, on real processes. It is a hole in the fix of [tester-raft-4](tester-raft-4.md).

**How it showed.** Two nodes confirmed a write. One was then gone for good, and the two files that the other had written last were cut short, or had a
byte changed. `recover --gone` said that nothing confirmed could be lost, and the write was lost.

**Cause.** A torn record was taken for a crash's work, and the log was judged by the record before it.

**Fix.** A power cut can leave the very same bytes, so this can't count as a lost disk, or power cuts would need an operator. But the node remembers
it (`DoubtedEnd`), and until a copy has caught up it is no proof for `recover`, which says why. If the missing node does come back, its copy is kept as [left out](recovery-2.md); the first fix replaced it, as a tester found by reading. The write itself is on no disk that is left, and can't
be saved.

**Tests.** `RefilledDiskTest.norDoesOneWhoseLastBatchIsDamagedWithItsRecord` and `soTheCopyOfANodeThatComesBackWithThatBatchIsKept` fail without the fix; `butThatOneDoesOnceItHasCaughtUp` guards the other
side. The simulator's operator in `lost-majority` used to accept no loss. It now accepts one for a group with such a copy, if the run did crash that disk in a write of the record or damage it, and for no other. After forcing such a directory, it says `--all-started`, as status asks; seed 138 failed for want of that. The
checks of data are unchanged, so nothing may be lost even then.

**Cost.** If a node is gone for good, and a power cut tears a survivor's last write, `recover --gone` needs `--accept-loss` though nothing is lost,
and does all that a loss calls for. Format: a flag in a node's report and in a member's, and an optional list at the end of the log's record of starts.
