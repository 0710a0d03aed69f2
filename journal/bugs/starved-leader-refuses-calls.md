# starved-leader-refuses-calls: a leader whose machine turns too slow keeps the lead while calls fail

**Status.** Fixed, once the upgrade is finished. It has not run at full size.

**Found by** [the run at full size](../time-at-full-size.md).

**How it showed.** Three times in five minutes, a host took 65 to 76% of a machine's time, and calls were refused as overloaded for up to 5 s. About 6,350 of 240 million failed so. Nothing was lost.

**Causes.** The coordinator waited until a node had been slow for 10 s, so that short spells would move no lead. And a hand-over was given up after one election timeout, in which a starved leader can't apply what it has.

**Fix** (A6).
- A loop knows for how long it had work and was not run: the time that passed, less its processor time and its sleep.
- A leader is falling behind if its programs have wanted 200 ms of work for two samples, while it does no more than it used to. In an overload it does more.
- The heartbeat carries both. The coordinator marks such a node at once, if it is starved for 30 points more of its time than the median node. At most a tenth of the nodes, and one more, are marked so.
  The mark is the old one. So it shows in `status`, lasts 30 s, and twice as long each time, which rules out ping-pong.
- A leader that hands over applies its log for 100 ms at most, and goes on trying while its successor gains.

Four nodes of one core each, at 25,000 replans a second. One was stopped for 85 ms in every 100, for 12 s. One run each:

| | marked after | the next leader serves after | calls that failed, of 400,000 |
|---|--:|--:|--:|
| before | 10.4 s | about 10.6 s | 158,106 |
| marked at once | not noted | 5.4 s, after at least four tries | 71,982 |
| and the hand-over goes on trying | 1.0 s | 1.2 s | 0 |
| the same, with eight busy processes on its core instead | 0.9 s | 2.0 s | 0 |

In the last, the leader went on applying for a second while writes waited, which is why that now has a limit. With it, both faults were run again: the next leader served 0.2 and 0.3 s after the mark, no call failed, and the longest took 1.05 s.
With four busy processes on its core the node kept up, and kept the lead.

**Weighed, and wrong guesses.**
- *The leader hands over by itself.* It would have to know whether a follower is better off, and need a back-off of its own. The coordinator has every node's figures, and the back-off. That costs about 0.3 s.
- *Judging by the queue alone.* Calls that have become costlier look the same, and would only take their queue along.
- *Counting a queue only while programs lack credit.* A stalling leader's window grows, so the queue is at first inside it. That marked the node after 1.5 to 2 s in the simulator, against 0.7 to 1.5.
- The simulator's first tests passed without the change to hand-overs, since it charges for a request only as that is answered. Real processes showed it.

**Limits.** A guest whose kernel counts stolen time as its threads' own (no `CONFIG_PARAVIRT_TIME_ACCOUNTING`), a core that is merely slow, and a load that rises by over a quarter just then are left to the 10 s.

**Cost.** A short spell under load now moves a lead for 30 s, or three minutes among 400 nodes, and a mark that is under way scans that shard again.

**Tests.** `StarvedLeaderTest` in the simulator, `ReadinessTest.aLeaderThatIsSlowToApplyHandsOverAtTheFirstTry`, and `OverloadTest.aLeaderWhoseMachineTurnsTooSlowGivesWayBeforeCallsFail`.
That one had the very fault of `oneOverloadedShardOfManyCostsOnlyTheWorkThatNeedsIt`, which demands refusals. Its requests take as long as they did, but the simulator now counts the further time as taken by the host.
