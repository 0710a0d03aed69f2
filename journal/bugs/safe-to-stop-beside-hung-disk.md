# safe-to-stop-beside-hung-disk: `safe-to-stop` counted on a voter whose disk had hung

**Status.** Fixed in 0.3.0.

**Found by** an independent check, on real processes.

**How it showed.** For 5 s after one disk hung, it was called safe to stop another node. No shard served once that was done.

**Cause.** A member was caught up by what it had received and applied, whatever it had synced. A disk is reported as hung only after 5 s.

**Fix.** No member is caught up while a write to its log has waited for two election timeouts, which is when its leader stops counting on it too. A hang in the last 0.6 s can't be told from a slow sync.

**Test.** `ReadinessTest.aVoterWhoseDiskHasHungForASecondIsNotCountedOn`.

**Cost.** `/ready` fails for as long as such a write waits.
