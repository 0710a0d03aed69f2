# cold-hand-back: near the peak rate, calls can fail as a restarted node takes its shard back

**Status.** Not fixed, but narrowed.

**Found by** the benchmark, at 200,000 replans a second on four nodes of two cores.

**How it shows.** In the second or two after the hand-over, the p99 is 250 to 400 ms. In one run of the last six the queue grew until programs refused 21,860 calls as overloaded. In another, 2,842 failed at the kill, which was not traced. Nothing is lost.

**Cause.** The nodes' logs put the failures just after the hand-over, which itself takes 10 to 30 ms. The node has applied everything, but its JVM has never run a leader's code. The JIT's first tier then works for 0.3 s and its second for 2 to 3 s, while the loop is full.

**Tried.** The first tier now goes ahead of the followers' work, and the second has an equal share for a minute. Before that, five runs of twelve failed calls there. That is too few runs to show a gain. Shards also go back [in turn](../returning-node.md#choices), so that few are cold at once.

**What is left to try.** To wait does not warm a follower. The leader could pass its successor a share of its reads, to run and drop, which needs a new message. Or a node could start with the profiles of a training run.

**Test.** None: it takes a real JVM, and 16 quiet cores. The command is in [the results](../../results/restarts.csv).
