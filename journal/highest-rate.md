# The highest rate, after the tuning

**Decision.** The manual gives runs at a fixed 240,000 replans a second, since the search gave no usable answer. **The aim of 380,000 is missed.**

## The search

`./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --search-from 70000 --probe 3 --warm-up 10`, in turn, cut off after 270 s. The host took much of the cores' time in the first pair.

| | the best probe that passed | then |
|---|---|---|
| `8f28e373` | 83,244; 47,399; 51,689 | no full run had passed when any of the three was cut off |
| `3b233009` | 268,129; 61,469; 73,099 | three full runs failed, down to 207,639; **54,126 qualified; 73,129 qualified** |

In the last two pairs, both commits had a p99 of 11 to 58 ms in about one second of four, and of 3 to 10 in the rest, even at 50,000 a second. Neither stolen time nor the disk accounts for all of those seconds. They were not traced, and the runs below, on another host, had few.

The search goes by single probes, so two or three that meet such a second end it. A shorter warm-up than the default made that worse: all six failed their first probe.
The first pair's full run at 207,639 stayed slow with little time stolen, just after an overload. That may be the planners' parallel collector, and is not traced either.

## At a fixed rate

In turn, with `--warm-up 20`. The release's runs were of 12 s and three cycles. The others were of 20 s and eleven, and two of them qualified.

| | a second | won | p50, ms | p99 | nodes' µs a replan | planners' | disk bytes |
|---|--:|---|---|---|---|---|---|
| `8f28e373` | 120,000 | 85,000 to 87,000 | 6.3, 5.3, 4.7 | 17.2, 11.8, 11.7 | 51 | 36 | 3,994 to 4,311 |
| `e8dca077` | 240,000 | 169,000 to 172,000 | 4.7, 4.1, 3.8 | 10.8, 9.9, 8.3 | 24 to 25 | 17 | 1,830 to 1,859 |

Neither side was saturated: the nodes used six cores of eight, and the planners four. The commit was 60% of the mean and about half of the slowest 1%. So what limits the rate within 10 ms is now the commit's latency, with its two syncs on a disk that all four nodes share, and the busiest node's loop.

## A node killed and restarted

Three runs at `e8dca077`, with `--rate 168000 --warm-up 12 --seconds 32 --kill-at 2 --restart-at 6`, missed nothing. Their p99 was 56, 56 and 77 ms. From 2 s after the kill, the worst seconds had 61, 75 and 322 ms, so **the aim of 20 is missed.** Stored objects reached 1.45, 1.60 and 1.51 times the live ones.
