# The data path's targets, and its figures

**Decision.** Judge every system by its best step of 4 s with a p99 of at most 10 ms, no miss and a right audit. By that rule **only the target for memory is met.** We do 1.4 times Valkey's replans, and the aim was 2.

**The problem.** [The bench's search](highest-rate.md) takes minutes, and a few slow seconds end it. It also held us to 20 s and ten cycles, while a peer got its best 4 s. So we ran fixed ladders of rates, and fixed the rule before the first run.
It is more lenient than the bench's `qualifies`: of six full runs at 240,000, two qualified, and neither was at the later commit. A ladder is also coarse, and says nothing of rates below its first.

## Row by row

These are three runs of `54137161`, in turn with `8f28e373`, unless a row says otherwise. [ladders.csv](../results/ladders.csv) has the steps and commands. The waking of claimants and the wider object headers came after that commit.

| | target | figure | |
|---|---|---|---|
| plain, thousands a second | twice Valkey: 313 done, 227 won | At `ff8772ee`, in turn with Valkey: 260, 220, 220 against 167, 141, 157; won 184, 157, 156 against 121, 104, 114. At `54137161`: 160, 260, 160, against the release's 120 each time | missed |
| won at Zipf 0.8 | 282,000 | 150,000, 151,000 and no step. It wins 210,000 or more at a p99 of 12, 14 and 25 ms | missed |
| the full mix | 80% of the first row | 220, 190, 160 | missed against that row's target; level with its figure |
| `--tls` | the same | 130, 190, 130 | missed; 73 to 81% of its figure |
| `--blocking` | the same | no step: a p99 of 12, 12 and 16 ms at 130,000 | missed |
| nodes' µs, saturated | 12 | 22.6, 18.9, 19.8, with 400,000 offered at Zipf 0.8 and some missed. Unsaturated, 23 to 24 at 240,000, and the release 43 to 44 at 140,000 | missed |
| the library's µs | 5 | not measured apart. Whole planners take 17, and the release's 29 | not shown |
| p50 and p99 at 100,000 | 2 and 5 ms | 5.4 and 24; 2.6 and 5.1; 4.8 and 13. The release: 4.1 and 7.6; 4.3 and 9.0; 4.3 and 20. At `ff8772ee`: 2.5 to 3.3, and 4.3 to 5.5 | missed |
| a kill and restart at 168,000 | no miss; p99 under 20 ms from 2 s on | no miss; the worst seconds had 49, 52 and 46 ms | missed |
| three nodes, 8 cores each against 2 | 3 times | 320,000 each time, against 180,000 once and no step twice. The most won at any p99 was 1.5 to 1.7 times | missed |
| the longest wait for collection, in ten minutes | under 5 ms | One run of `5cf348f0` at 168,000: a slice of 5.1 ms, though none used over 3.0 of processor time, and a JVM pause of 0.5. Withheld credit is not measured. Its p99 was 7.6 ms, and it qualified | missed |
| memory for a copy | 84 bytes | 79 to 80 | **met** |

| other targets | | figure | |
|---|---|---|---|
| the booking replan | a third of plain, within 10 ms | 10,000 a second in one run, and no step in two | missed |
| a backup's p99 | at most 1.5 times | 1.50, 1.00 and 14 times the step before; 1.6, 1.2 and 60 times the step after. The backup filled 69 to 95% of its step, and did not use the nodes' disk | missed |
| an index's build | 500,000 a second | three runs on a million entries were cut off after 25 s, which included starting and filling | not shown |

**The baseline,** `7a6a2c7`, in turn with `ff8772ee`, had a p99 of 76, 23 and 25 ms at 10,000 a second. Its nodes took 400 µs for a replan there, against 25 at 240,000.

## What separates us from the floor

Bare programs with the same syncs and copies do 500,000 within 10 ms, at 4 to 6 µs of the nodes' time. We take four times that, and [the commit's two syncs and the busiest loop](highest-rate.md) reach the limit on latency with two of eight cores idle.
With eight cores each, overloaded nodes take 37 to 38 µs, and the six planners, of one loop each, keep 6.1 cores busy. So that row probably measures the planners.

## What is not explained

Two of the three plain runs at `54137161` turned slow after their first step, even at 100,000 a second, and partly recovered. So did two with TLS, and one before its backup. The host withheld only about 1 s in the rounds with the first four.
The run of ten minutes, on a later commit and a fresh machine, had no such spell in its first 40 s. The release had one such step, and `ff8772ee`, on another machine, one. The control's sync took up to 36 ms on this machine and 6 on that, so the disk is a suspect. **The two commits were not run in turn, so a regression is not ruled out.**

## Whether the last changes cost anything

`ff8772ee` and `5cf348f0` then took turns at `./driftwood bench --plain --node-cores 0-7 --planner-cores 8-15 --rate 240000 --warm-up 25`. No difference shows. In the first pair the host took the cores
away: the older build did not end within 110 s, and the newer missed 86,139 replans. In the other two, the older build's p99 was 27.9 and 9.9 ms, on 6.3 and 6.1 of the nodes' cores, and the newer's was
10.2 and 13.9, on 6.0. Every audit that ended was right.
