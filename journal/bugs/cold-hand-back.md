# cold-hand-back: near the peak rate, calls could fail as a restarted node took its shard back

**Status.** Fixed, as far as calls go: none failed in twelve runs of twelve. **The second or two of slow calls remains,** and [misses its aim](../returning-node.md#a-second-look).

**Found by** the benchmark, at 200,000 replans a second on four nodes of two cores.

**How it showed.** After the hand-over the p99 was 250 to 400 ms. In one run of six the queue grew until programs refused 21,860 calls as overloaded. In another, 2,842 failed at the kill, which was not traced. Nothing was lost.

**Cause.** The node has applied everything, but its JVM has never run a leader's code. So it falls behind for a few seconds, and programs took that for an overload.

**Fix.** Programs now [bear a slow spell at their usual rate](../slow-shards.md#on-100-machines-and-the-slow-spell). That was made for large clusters, after those runs. That it is what ended the failures here is shown only in the simulator.
On real nodes the worst second has since had a p99 of up to 744 ms, with no refusal. Before that, the JIT had been given more of the second core, and shards go back [in turn](../returning-node.md#choices).

**Cost.** A cluster that has really slowed begins to refuse later.

**Test.** `ColdLeaderTest`, in which a leader's requests cost what they do on a cold JVM. Without the rule, its slower leader has 1,271 calls refused.
