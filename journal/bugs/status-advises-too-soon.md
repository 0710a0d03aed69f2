# status-advises-too-soon: for a moment, `status` named `recover --gone` for a shard that was serving

**Status.** Open.

**Found by** the outside check, at `e7596f0b`, in two ways.

**How it showed.** One status said "Shard 4 has no leader, and is waiting for nodes 1, 2, 5. If node 5 can never come back, see what 'driftwood recover --gone 5' says." The shard never went 130 ms without an answer, and the next status was right. Nothing is lost: that command does nothing without `--force`.

**Cause.** The status was gathered in the 18 ms of a hand-over, with the third voter down. Two live voters of three count as an election, and get no advice. But a former member had just restarted, four terms behind, and had yet to learn that it was out. `ProblemList.ofLeaderless` takes its problem, and by reading its count of voters too, from any report.

**The other way.** A leader could hear neither of its followers, and a coordinator that was 0.3 s old could not hear it. The advice came 30 ms before the leader stepped down, and programs had gone on confirming their own reads (R2) until then. No node can tell that from a dead leader.

**What is left to try.** Leave out the reports of nodes that the map does not list, or that are terms behind. Give the advice only once the group has been without a leader for some seconds, which would cover both ways.

**Tests.** `AdviceInAHandOverTest.norIfAFormerMemberHasRestarted` is expected to fail.
