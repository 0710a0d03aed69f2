# A steadier search

**Decision.** The bench finds its best rate by a staircase of 24 probes, and reports their mean as `search_per_s`. A full run still decides what qualifies. The peers keep the bisection, and their best step.

**The problem.** A bisection trusts each probe. Between 180,000 and 260,000 replans a second the p99 of a probe of 4 s wanders around 10 ms, so one stall or one lucky probe moved the answer by a third.
A failed full run then took off another 12%. Gains of 10% could not be seen.

## What was tried

First in a model, since a real search takes four minutes. Each probe has a limit of its own, log-normal around the true one, and some probes fail outright, as in a disk stall. Each cell has the 5th and 95th percentile
of the answer over the true limit, in 4,000 searches, and how often a build that is 10% faster comes out ahead in a single pair.

| search | probes in all | spread 10%, one stall in 10 | spread 10%, one stall in 4 | spread 20%, one stall in 10 |
|---|--:|---|---|---|
| bisection | 13 | 0.83 to 1.12, 80% | 0.03 to 1.10, 64% | 0.77 to 1.28, 68% |
| a staircase of 12, after doubling to two failures | 20 | 0.84 to 1.07, 85% | 0.07 to 1.04, 67% | 0.76 to 1.13, 74% |
| of 24 | 32 | 0.91 to 1.04, 95% | 0.12 to 1.02, 72% | 0.84 to 1.08, 84% |
| of 36 | 44 | 0.93 to 1.03, 97% | 0.15 to 1.01, 77% | 0.87 to 1.06, 87% |
| of 18, after doubling to four failures | 29 | 0.91 to 1.05, 93% | 0.75 to 1.03, 84% | 0.84 to 1.10, 80% |
| **of 24, after four failures** | 35 | 0.92 to 1.04, 96% | 0.80 to 1.02, 86% | 0.86 to 1.08, 83% |

- **A wrong guess: that the staircase would mend a bad start.** Two stalls in a row ended the doubling far too low, and no staircase climbed that far. Four failures cost three more probes, and gained more than twelve more steps did.
- Longer probes were set aside by reasoning: one stall can still fail a long probe, and it is still one verdict. So was a staircase that aims at three passes in four, which sinks without end once a quarter of the probes meet a stall.
- The first retry of a full run is now 4% lower, and later ones fall faster, so five of them reach as low as before.

## On a real machine

Three searches of `4171a986` on a quiet EPYC took under four minutes each ([throughput.csv](../results/throughput.csv)). The old search was not run beside them.

| run | `search_per_s` | qualified at | the last 16 probes lay between |
|---|--:|--:|---|
| 1 | 198,000 | 198,000 | 177,000 and 243,000 |
| 2 | 229,000 | 220,000 | 208,000 and 250,000 |
| 3 | 212,000 | 211,000 | 188,000 and 230,000 |

**They lie within 8% of their mean, which is wider than the model's.** The runs themselves seem to differ: near 240,000 the first had a p99 of 98 ms, and the second of 10 to 15. More probes in one run can't average that away, and its cause is not known.
So one pair of searches does not show a gain of 10%. With this spread, the means of three runs each differ by about 6% by chance, and those of five by under 5%.
