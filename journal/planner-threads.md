# Virtual threads or futures for the planner

**Decision.** The planner uses futures, all on the client's loop. That does 1.6 to 1.8 times as many replans for the CPU as a
virtual thread for each.

Blocking calls were made quicker later, and `bench --blocking` uses them: [blocking-calls.md](blocking-calls.md).

**The problem.** The target is 300,000 replans a second from 8 client cores: about 26 µs of CPU for each. The planner is also
the example that people will copy, so it should read well. I meant to keep blocking calls on virtual threads if they came near
40,000 replans a second for each core.

**First: a virtual thread for each replan** (last at `f867503`). A pacer thread started one for each arrival. It parked about
three times: for the read, the remote writes and the publishing batch. A CPU profile at 30,000 replans/s gave 47 µs a replan:

| Thread | µs a replan | Mostly |
|---|---|---|
| the carriers | 23 | thawing, parking and waking; first touches of replies that another core had written |
| the client's loop | 18 | first touches of requests that another core had written |
| the pacer | 5 | sleeping and waking |

I had guessed that the cost would be in making records and checking seals. Decoding was under 2 µs. No frame stood out, and the
warmest were trivial getters, which I read as cache misses: each replan's data crosses between cores six times.

**Second: futures, all on the client's loop,** with the pacer as a timer of that loop. Nothing changes threads.

Measured with one planner process at 15,000 replans/s, `--plain`, two runs each, the two designs side by side:

| | replans for each client CPU second |
|---|---|
| virtual threads | 18,623 and 18,382 |
| futures | 32,764 and 29,054 |

The machine was overloaded by other work (a load of about 100 on 32 vCPUs), so only the ratio means much, and latency was not
compared. In a profile of the futures, a quarter of the time was in the kernel, sending and waiting.

**Chosen: futures**, for 1.6 to 1.8 times the replans. The replan is still a dozen lines, and every call keeps a blocking form,
which the loader, the audit and the tests use. A planner process is now one busy thread, so `bench` at first started one for each core.

**What it costs.** Nothing chained to a future may block, so the planner must know where the index's pages are before it starts.
A failure that nobody waits for is silent, so the planner process turns each into a crash (`ReplanRunner.orDie`). More planner processes
mean smaller frames at the nodes, so where the nodes are the limit, fewer planners may do better.

**The pacer's tick.** Waking for every arrival would be a turn of the loop, and a packet, for almost every replan. It woke at
most every 0.2 ms, and the wait counts as latency. [planner-cpu.md](planner-cpu.md) says why that is now 50 µs.
