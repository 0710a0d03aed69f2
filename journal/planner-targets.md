# A real planner's targets

**Decision.** Work on these stops here. Choosing and the contended calls meet their targets, but for one run. The indexed replan, bookings and YCSB miss theirs, and the optimiser's rows are not settled.

**EPYC** is `f380060b` in turn with the release on a separate machine, with eight cores for the nodes. Its other half ran YCSB beside the release and bookings beside the new code, on the same disk, and its host took up to a core's time.
**Xeon** is `68b76dda` in turn with the release on eight cores of a shared machine, with 50,000 orders, or 100,000 for the optimiser. An earlier call on the EPYC printed nothing, since all its runs timed out.

| | target | figure | cause of a miss |
|---|---|---|---|
| indexed replans, 1,024 callers (EPYC) | 3 times | **2.1:** 34,700, 37,600, 34,500, against 16,100 and 17,500. A third run of the release was cut off | Nodes have 7 of 8 cores busy. In a profile two thirds is applying, on three members: locks 25%, searching leaves 12%, rewriting them 8%. [Most of it waits for memory](lock-table.md#a-second-pass) |
| requests for each | 5 | 5.17, 5.07, 5.01 | One read and the shards that it touches make 4.9. Looking at one attempt in 128, not 16, took off 0.3 |
| the same with 48 shards (Xeon) | 3 times | 3.5, 2.8, 4.8: 14,900, 11,000, 12,600, in 9 to 9.6 requests | |
| with 1 ms each way (Xeon) | 3 times | **2.0, 2.8:** 9,900 and 9,700, in two pairs | [The same as with no delay](#a-millisecond-each-way) |
| choosing (EPYC, `a49eb6df`) | half of indexed | 0.86, 0.79, 0.90, in 25 requests | With [`estimateAll`](peek-and-expect.md#estimates), which may lack the latest adds. **With an exact peek it is still 0.40 to 0.42,** in 53 requests |
| bookings within 10 ms (EPYC, `2ded6fbb`) | 50,000 | **22,700,** and 32,800 at 9.4 to 10.4 ms | [Two rounds through busy loops, and then waits at the hottest orders](#bookings) |
| the optimiser's commits (Xeon) | 9 in 10 | **51 of 60,** in 62 attempts | With 100,000 orders about one in ten should find that an order has been replanned, and decline. That is twice the usual size's share |
| the others' p99 beside it | +20% | +74, -15, +82, -12, -8, +105% | Not settled: alone it ranged from 5.6 to 29 ms |
| new shards' part | 40% | 42.4%, [earlier](spreading-maps.md) | |
| 100 puts in a transaction (Xeon) | 10 times, no miss | 152, 280, 264, against 7, 7, 12. **842 missed in the first,** and none in the others | [A client that is short of processor time sheds load](#the-842-misses) |
| a list's `add`; `index put` (Xeon) | 10; 3 times | 14 to 15; 4.6 to 9.3 times | |
| YCSB with 512 threads (EPYC) | 2 times Hazelcast | A, B, C, F in thousands: 114, 131, 160, 105, and 158, 179, 170, 105. Hazelcast finished only one A, of 163 | The runs were cut off, and shared the machine. [The client's cores are full, and half of that is threads sleeping and waking](ycsb-by-name.md#where-a-reads-time-goes) |
| with 64 threads | 1.2 times | 53, 100, 122, 37, with no figure for Hazelcast | The same |

## Bookings

I had suspected a regression, after runs that shared a disk failed 5 to 12% of their calls. There is none. These are three runs of each in turn on a quiet EPYC, and no call failed.

```sh
./driftwood bench --plain --orders-per-node 500 --node-cores 0-7 --planner-cores 8-15 --rate 100 --warm-up 0 --seconds 1 \
    --step bookings,rate=30000,orders=250000,warm-up=15,seconds=6    # and then higher rates
```

| won a second | p99 at `2ded6fbb`, ms | at `90e1f76c` |
|--:|---|---|
| 22,700 | 9.9 to 10.0 | 9.7 to 10.2 |
| 32,800 | 10.2, 10.4, 9.4 | 11.2, 9.7, 11.3 |
| 47,500 | 13.2, 12.8, 14.9 | 15.1, 13.2, 14.1 |

The slowest 1% spent 4.5 to 6 ms in the commit, and 3 to 6 in retries. To tell the causes apart I took away the disk, the skew, or both. Each row is one run of 5 s, at `2ded6fbb` or `a49eb6df`, with 55,000 offered.
The planning service ran on the machine's other half, with its data in memory, so these are slower than the runs above. Three more runs lost over 0.7 s of a step to the host, and had a p99 of 24 to 31 ms. They include the only one with both disk and skew.

| data | orders | won | p50, p99 in ms | mean commit | the slowest 1%: commit, retries |
|---|---|--:|---|--:|---|
| in memory | uniform | 53,700 | 6.3, 11.0 | 4.2 | 6.5, 0.4 |
| on disk | uniform | 53,800 | 7.0, 14.4 | 5.1 | 8.8, 0.2 |
| in memory | Zipf 0.99 | 38,400 | 6.4, 14.8 | 3.8 | 7.9, 3.8 |

- **The skew** costs three replans in ten, so 50,000 won needs about 77,000 offered. It also adds nearly all the retries, which are waits for a hot order's locks: about one commit's time.
- **The disk** is only 0.9 ms of a commit. I had blamed the two syncs for most of it.
- **The rest is load on the nodes,** which keep 6 to 7.5 of their 8 cores busy. On four cores of a Xeon, with neither disk nor skew, a commit took 1.2 ms at 2,000 a second and 2.7 at 12,000. Each of its two rounds needs at least three turns of nodes' loops. The turns themselves were not timed.
- **Not the planner's linger,** at least there: with `--linger-us 0` the same commits took 1.4 and 2.6 ms.

So the tail is a read, a wait for another's commit, and a commit. To halve the last two would take a commit of one round.

## A millisecond each way

The delay is not what limits it. With 1,024 callers a replan took 72 to 94 ms, of which its five round trips are 10. On four cores of a shared Xeon, one run made 12,700 a second with the delay, and two made 8,000 and 9,500 without.
All had 5.4 to 6.2 requests for each, and about 3 of the 4 cores busy. So the ratio is that of the nodes' work for each replan, as in the first row.

## The 842 misses

256 callers can't time out 842 times in one line of 3 s, so most were quick refusals. The same calls on crowded cores showed them again: 892, 336 and 755 in three rounds were an `OverloadedException` after half a second, and nine in ten named the program's own loop.
The client [sheds new work](overload.md) when its loop is behind, and a caller that is refused calls again at once, so one short spell counts many times. Another 40 to 90 in each round ran out of time in the queues for their keys. The original run kept no reasons, so this is by likeness. Nothing was changed.

## The outcome

This is `e7596f0b` on the EPYC, three times in turn with the release unless a row says otherwise. It replaces the first table wherever it has a figure.

| | target | figure | |
|---|---|---|---|
| bookings committed within 10 ms, without the release | 50,000 | 28,400 and 28,900; the host spoiled a third run. 50,000 commit at a p99 of 14 to 16 ms | missed |
| indexed replans, over the release's | 3 times | 2.4 with 1,024 callers (44,300 against 18,500, medians), and 2.0 with 256 | missed |
| over Valkey's with syncs | ahead | 1.8 and 1.7 times | met |
| requests for each | 5 | 4.87 to 5.13 | met, within 3% |
| choosing, by estimates | half of indexed | 0.83 to 0.89 | met, but not by an exact peek |
| the optimiser's commits, in one run of 10 s | 9 in 10 | 7 of 10, in 10 attempts. About one in 20 should decline, so three is suspect. It was not traced | missed |
| the others' p99 beside it, in that run | +20% | 7.1 ms, against 8.0 alone | met, once |
| 100 puts in a transaction | 10 times, no miss | 11, 14 and 18 times, with no miss | met |
| a list's `add` | 10 times | 8.8, 8.9 and 8.8: about 4,200 a second. `68b76dda` did 8,100 to 9,100 on the Xeon. They did not take turns, and the gap was not traced | missed |
| `index put` | 3 times | 10 times | met |
| YCSB A, B, C and F over Hazelcast, 512 threads, by the medians | 2 | 1.8, 1.2, 1.1 and 1.6 | missed |
| B and C with 64 threads | 1.2 | 1.1 and 1.1 | missed |
| new shards' part; 48 shards; 1 ms each way | | Not repeated: see the first table | |
