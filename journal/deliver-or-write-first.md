# Delivering remote objects, or writing them first

**Since `119dbc69` the home always delivers:** see [the measurement](cheap-steps.md).

**The first decision.** A transaction's home delivers its new objects to other shards, unless the program is busy (four requests in flight for each shard that it has used, and at least 16)
and the home is near (its quickest recent answer took under 1 ms). Then the program writes them first. There is no setting.

**The problem.** A delivery saves a round of writes, which is two round trips. But each remote object then passes through two logs, and six copies
of the state machine, where it passed through one and three.

**On a quick network.** One build was patched to change its way at each step of a run, on four nodes of two cores, in turn with `1c855ed`.
I had guessed the rates for a quicker host, so every step was overloaded. These are therefore replans done each second at saturation, and not qualifying rates.

| offered | delivered | written first | `1c855ed`, in the same two steps |
|---|---|---|---|
| 100,000 | 50,652; 61,094; 84,644 | 84,333; 66,012; 76,880 | 65,456 to 93,905 |
| 140,000 | 67,508; 54,387; 76,181 | 79,446; 75,218; 66,236 | 78,399 to 100,239 |

The means are 65,700 and 74,700. Writing first won four pairs of six, and always ran second, in a warmer JVM, so this is weak evidence.
It is followed because counting says the same.

Later runs on a crowded machine point the other way, and are no stronger. With data in memory, p50 was 0.8, 1.0 to 1.4 and 1.1 to 1.5 ms delivering, at 40,000, 90,000 and 130,000 a second (two runs),
and 1.1, 2.4 and 2.2 writing first (one run, which fell behind at the two higher rates). On a disk, by turns, delivering had the lower p50 at 60,000 (1.9 against 3.3) and got more done at 140,000 and 190,000, but met a stall at 100,000.
**So it may be better always to deliver.** That needs a search for the highest rate on a quiet machine.

**Why "busy" as well as "near".** An idle program has processor time to spare, and a delivery saves it a sync. It also keeps deliveries in use
on loopback, where most tests run.

**On a slow network** delivering wins. By turns within one run, 32 machines under load took 41.5 / 102 ms (p50 / p99) delivering, and 57.5 / 120 writing first
([routing.csv](../results/routing.csv)). A nearly idle replan takes 4.4 round trips, and by counting, writing first would add two.

**Why "for each shard".** At first 16 requests in flight made a program busy. Among a hundred shards that is a packet for nearly every request, and
[in the simulator](simulated-latency.md) the extra round filled the planners' loops: 400 nodes took 6.1 / 12.0 ms. Now they deliver, and take 2.9 / 6.1. On four shards the rule is what it was.

**Two later exceptions** are in [shard-cost.md](shard-cost.md): a transaction that sends a message is delivered however busy the program, and one with over 16 KiB of remote objects never is.
