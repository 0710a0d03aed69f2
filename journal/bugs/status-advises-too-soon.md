# status-advises-too-soon: for a moment, `status` named `recover --gone` for a shard that was serving

**Status.** Fixed.

**Found by** the outside check, at `e7596f0b`, in two ways.

**How it showed.** One status said "Shard 4 has no leader, and is waiting for nodes 1, 2, 5. If node 5 can never come back, see what 'driftwood recover --gone 5' says." The shard never went 130 ms without an answer, and the next status was right. Nothing is lost: that command does nothing without `--force`.

**Cause.** The status was gathered in the 18 ms of a hand-over, with the third voter down. Two live voters of three count as an election, and get no advice. But a former member had just restarted, four terms behind, and had yet to learn that it was out. `ProblemList.ofLeaderless` takes its problem, and by reading its count of voters too, from any report.

**The other way.** A leader could hear neither of its followers, and a coordinator that was 0.3 s old could not hear it. The advice came 30 ms before the leader stepped down, and programs had gone on confirming their own reads (R2) until then. No node can tell that from a dead leader.

**Fix.** A report is left out if a running member in a later term does not list its node. And the coordinator gives no such advice until no member has named a leader for two silences, 2 s in a small cluster, counted from its own start at the earliest.
A node that surveys the others, when there is no coordinator, has only one look to go by. It leaves out the same reports, but does not wait.

**Tests.** `AdviceInAHandOverTest.norIfAFormerMemberHasRestarted` and `norUntilNoMemberHasHadALeaderForSomeSeconds`, one for each way.

**Cost.** For a group that is really stuck, the advice comes 2 s later.
