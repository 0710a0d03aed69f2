# A real planner's targets

**Decision.** Work on these stops here. The contended calls meet their targets but for one run. The indexed replan and bookings miss theirs, and three rows are not settled.

**EPYC** is `f380060b` in turn with the release on a separate machine, with eight cores for the nodes. Its other half ran YCSB beside the release and bookings beside the new code, on the same disk, and its host took up to a core's time.
**Xeon** is `68b76dda` in turn with the release on eight cores of a shared machine, with 50,000 orders, or 100,000 for the optimiser. An earlier call on the EPYC printed nothing, since all its runs timed out.

| | target | figure | cause of a miss |
|---|---|---|---|
| indexed replans, 1,024 callers (EPYC) | 3 times | **2.1:** 34,700, 37,600, 34,500, against 16,100 and 17,500. A third run of the release was cut off | Nodes have 7 of 8 cores busy. In a profile two thirds is applying, on three members: locks 25%, searching leaves 12%, rewriting them 8%. [Most of it waits for memory](lock-table.md#a-second-pass) |
| requests for each | 5 | 5.17, 5.07, 5.01 | One read and the shards that it touches make 4.9. Looking at one attempt in 128, not 16, took off 0.3 |
| the same with 48 shards (Xeon) | 3 times | 3.5, 2.8, 4.8: 14,900, 11,000, 12,600, in 9 to 9.6 requests | |
| with 1 ms each way (Xeon) | 3 times | **2.0, 2.8:** 9,900 and 9,700, in two pairs | Not traced. The delaying proxies shared the cores |
| choosing (EPYC) | half of indexed | **0.36, 0.40, 0.42** | 55 to 58 requests, where 25 would do, and 1.25 attempts. Probably peeks that wait for pending adds (X10) |
| bookings within 10 ms (EPYC) | 50,000 | **None within 10 ms.** 41,600 and 42,700 won of 70,000. The best is still the 23,000 of `69d180b0` | A mean replan spent 6 to 10 ms in its two rounds. **5 to 12% failed,** and the slowest 1% spent 165 to 1,026 ms unsent in the planner. That may be the shared disk or a new fault: not traced. No run reached its audit |
| the optimiser's commits (Xeon) | 9 in 10 | **51 of 60,** in 62 attempts | With 100,000 orders about one in ten should find that an order has been replanned, and decline. That is twice the usual size's share |
| the others' p99 beside it | +20% | +74, -15, +82, -12, -8, +105% | Not settled: alone it ranged from 5.6 to 29 ms |
| new shards' part | 40% | 42.4%, [earlier](spreading-maps.md) | |
| 100 puts in a transaction (Xeon) | 10 times, no miss | 152, 280, 264, against 7, 7, 12. **842 missed in the first,** and none in the others | That run began while the test suite was ending. Not traced |
| a list's `add`; `index put` (Xeon) | 10; 3 times | 14 to 15; 4.6 to 9.3 times | |
| YCSB with 512 threads (EPYC) | 2 times Hazelcast | A, B, C, F in thousands: 114, 131, 160, 105, and 158, 179, 170, 105. Hazelcast finished only one A, of 163 | Not settled: the runs were cut off, and shared the machine |
| with 64 threads | 1.2 times | 53, 100, 122, 37, with no figure for Hazelcast | The same |
