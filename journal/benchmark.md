# A benchmark that can't flatter

**Decision.** Use an open loop in which misses count as the slowest replans, time hand-offs so that any error is against us,
and audit by sums of fingerprints, which take 64 KB a planner.

[bench/README.md](../bench/README.md) has the definitions. These are the choices behind them, all by reasoning.

**Auditing billions of replans in fixed memory.** A record of each acknowledged replan grows without end. The highest acknowledged
version of each order is 800 MB a planner at 100 million orders, and misses two winners of one race. So each shipment carries
the sum of the fingerprints of all the plans that its order has had, and each planner adds the fingerprints of its wins into 4,096
accounts: 64 KB. The audit adds up the heap's sums in the same way. A lost write, an unacknowledged one or a double win unbalances
an account. A write whose outcome was never learned is kept as a doubt, and may count either way. The price is that a failure
names an account and not an order. `FreightTest` rolls a write back, and checks that this is noticed.

**Timing a hand-off.** One replan in 20 is handed off, so hand-offs decide p99, and an error in timing them is an error in the result.

| Option | Why not |
|---|---|
| Wall clocks | Machines differ by milliseconds, in either direction |
| The receiver answers, and the sender stops the clock | Two more writes and a wake for each, all counted as latency |
| **The sender converts its start into the receiver's clock** | Chosen |

The receiver sends readings of its clock, and a reading was taken before it arrived. That bounds the offset from the safe side,
and the quickest trip gives the tightest bound. Planners that are children of one process share a clock, and need no bound. The
kernel's boot id would have covered more cases, but machines cloned from a running image can share one.

**What is handed off** is the finished, unpublished plan, and not just the order's number. It takes as many rounds, and while the
message waits it is all that keeps six objects on several nodes alive, which tests the collector.

**Misses** count as the slowest replans, and are not dropped. At the end of a trial, whatever was offered and never heard of again
is a miss too, so a lost message can't hide.

**The remote share** comes from the shard that answered each read of the audit, and the node that then led it. With Zipf, most
plans at the end are still the loader's, so a planner that placed everything locally would have passed. The share is therefore also
taken over replanned orders alone, and the lesser counts.

**Planners are run through the heap**, by a named root and channels. That works on many machines with no remote shell, and one
machine uses the same path.

**Known weak points.** Stored objects are sampled from heartbeats, so a brief peak can be missed. The longest pause reaches back
a few seconds into the warm-up.
