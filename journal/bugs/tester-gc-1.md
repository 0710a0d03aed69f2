# tester-gc-1: reads of a shard whose log was stuck still stopped collection

**Status.** Fixed.

**Found by** a tester

**How it showed.** After the fix of [tester-nodes-1](tester-nodes-1.md), one program that read the stuck shard five times a second was
enough to fill the healthy ones with garbage.

**Cause.** Any reply from an absent shard broke the outage boundary, and made everything old again. Until then an absent shard had seldom
answered.

**Fix.** Q3, as it was already written: only the reply to a write is contact. The boundary must break when an absent shard may hold a new
object that nobody present holds, and a read changes nothing that it holds.

**Tests.** `StuckLogTest.aProgramThatReadsItBreaksNoBoundary` fails without the fix.

**Cost.** None.
