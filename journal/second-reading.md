# A second reading

**Decision.** Someone who wrote none of them read these changes. The verdicts are from reading alone.

| test | verdict |
|---|---|
| `ReceivesTest` | **As strict.** Its helpers moved to `ChannelCase`. The one case that went expected unreadable-message-is-dropped, and two in `UnseenMessagesTest` replace it |
| `RootReportTest` | **Stricter than at `c0f53b60`, looser than before `8158358f`.** `butASilentShardHoldsUpTheMarksForAnotherOnlyForAWhile` went with the pacing that it guarded. Not restored |
| `UnlinkingWhenFullTest` | **Stricter.** Two more cases, and an endless loop now fails |
| `OlderWritersTest` | **As strict.** It expected a refusal that was a bug, and now checks the value through the index |
| `ChosenKeysTest` | **Looser for a cold JVM's first frame only.** The bound is the same, and a search from end to end should still break it. Not restored, since that frame times the compiler |
| `FarewellTest` | **Stricter.** It asserts that the dead node still votes. The stop after 1 ms is played only once that node has been dropped |
| `DrainedTooSoonTest` | **As strict in its assertions,** which still require a missing voter. A single restart is no longer played here |
| `AfterALossTest` | **Stricter** since `c0f53b60`: only additions. Its rewrite for salvages was not compared |
| `UnseenMessagesTest` | **As strict** in its last three commits. The cases of `REQUEUE` were replaced as the rule changed |

| earlier change | verdict |
|---|---|
| A torn write beside a lost disk takes a salvage | Settled: guarantees 1 and 8 are marked, and `RefilledDiskTest` shows it |
| A later message may pass a transaction's | **Still weaker.** It is a limit of guarantee 10, missing from the outside check's table of changes |
| Wide writes wait | Settled: open as wide-writes-wait, with a test |
| A slow network taken for an overload | Listed as fixed. **Not confirmed:** that fault refused 34,989 calls on starved cores, in outside seed 9608 |
| A coordinator had to last 30 s | Fixed, as dead-programs-outlast-restarts. The cycle's wait is still a limit |
| Calls wait as credentials change | No weaker: guarantee 14 promises no failure, and bounds no wait |
| A program past twice its loops' capacity; five minutes before a mass rebuild | **Not settled.** The manual has these limits, and guarantees 20 and 8 don't |
| The rate of 400 nodes | A known issue. The run has not been repeated |
| Torture's churn spares the coordinator | **Still looser.** Its stated reason, that a new one starts leases afresh, no longer holds |
| No `init` beside a restore | Confirmed, as in [the review](reviewing-the-checks.md). `CopyWatch` is still off there |
