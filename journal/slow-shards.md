# A slow shard delays only the replans that need it

**Decision.** A pool of blanks outlasts a stall of its shard, its refills need no credit, and commits wait for those and send no leases of their own. The shedder refuses on an estimate only when more is being asked than usual.
A queue at a few shards, a slow spell of the whole cluster and the program's own stall are borne until a call has really waited for two fifths of its time. Credit is as it was.

**The problem.** [At full size](time-at-full-size.md) 0.6% of replans failed, and the slowest 1% spent 615 ms waiting for blanks and 552 queued for credit. The timed simulation showed none of that.

## The simulation

`./driftwood simulate --scale 40 --crowded --seconds 25 --seed S` takes about two minutes. Each planner asks 17 replans a second of each shard, as at full size, and moves on by a shard every 5 s. Work is dearer by as much as the cluster is smaller.
Hosts take a tenth of most processes' time, three tenths of 10% of them and six tenths of 4%, in spells of 3 to 9 s. For 4 s in 15 every node loses 44% and its packets take 15 ms more, as when a mark begins.
These figures were set from the real run's tables before any change was tried. The lengths of stalls and the mark's delay are guesses. The stalls depend only on the seed.

| before any change | failed | p50; p99, ms | mean wait for blanks; for credit | the same, of the slowest 1% |
|---|--:|--:|--:|--:|
| the machines, 400 nodes | 0.6% | 116; 1,780 | 8; 11 | 615; 552 |
| simulated, the ten runs below | 0 to 0.25% | 100 to 155; 790 to 1,880 | 3 to 11; 1 to 12 | 80 to 330; 30 to 350 |

It has no tunnel, relays' queues or hand-offs, and its planners are seldom too starved to keep up. A remote pool is used a tenth as fast as at full size. Earlier forms of it, with no slow mark, failed 0 to 0.55% in 17 runs of 30 or 40 nodes. With it, five runs of only 15 s had one failure.

## Each change

All figures are simulated. Each row adds to the last. The five runs are seeds 1 to 3 of 40 nodes and 12 planners, seed 4 of 10 and 48, and seed 5 of 80 and 4. They have 950,000 replans in all.

| | failed, in each run | mean ms waiting for blanks | the same, of the slowest 1% | mean of the p99s |
|---|---|--:|--:|--:|
| before | 157, 127, 1, 18, 13 | 8.8 | 244 | 1,657 |
| a: no lease of a commit's own for a slow refill | 18, 328, 104, 7, 13 | 7.7 | 184 | 1,675 |
| b: refills need no credit | 204, 77, 0, 355, 254 | 7.2 | 189 | 1,534 |
| c: stock for 1.5 to 3 s, kept while the shard is silent | 0, 143, 0, 56, 315 | 1.8 | 77 | 1,611 |
| d: the program's state goes by the common wait | 154, 143, 0, 10, 0 | 1.7 | 78 | 1,642 |
| e: its own stalls don't count | 22, 91, 0, 3, 0 | 1.8 | 76 | 1,640 |
| f: a lone queue has two fifths of the deadline, not a quarter | 0, 11, 0, 0, 0 | 1.6 | 73 | 1,613 |
| for comparison: e with unlimited credit | 0, 0, 5, 0, 0 | 2.2 | 87 | 1,639 |

Refusals come in a few spells, so the failures in the first four rows differ by chance. Five more runs were not tuned to: seeds 11 to 14 of 40 and 12, and 15 of 10 and 48.

| | failed | p99, ms | mean ms waiting for blanks |
|---|---|---|--:|
| before | 511, 7, 0, 0, 2 | 1,659; 968; 789; 1,526; 917 | 6.1 |
| a to f | 0, 0, 0, 0, 0 | 1,453; 944; 714; 1,333; 905 | 0.8 |

- **a.** After a quarter of their time, all who waited sent leases, behind the refill that they had given up on. A refill that had not left in 2 s turned them all away too. At full size that is 3,000 leases a second to a shard that is slow already,
  and they count as its share of the program's requests. In `BlanksTest`, 200 leases became under 10.
- **b** shows no gain in the wait beyond chance. It is kept because without it a commit waits behind another shard's queue, which `CreditWindowTest` shows, and at full size a busy pool shares a window of about four requests.
- **c.** A pool held 0.25 to 1 s of its use, and was let go after a second in which its shard had answered no read. A pool that is then little used now drops its surplus, or a planner would list some 46,000 stale blanks in its root updates. That is by arithmetic, and was not timed.
  **At first every pool had the larger stock,** and the tables here are of that. In `OverloadTest`'s heap of 86,000 objects the second cycle of an overload then ended after 7.6 to over 8 s, and the test failed. With at most 64 more than a review's use it ended after 7.0 to 7.8.
  Now a program that makes objects on 32 shards or fewer keeps a reserve of at most 96, and it ends after 5.8 to 6.8.
- **d.** Among hundreds of shards some queue always stands, so the backlog was compared with one from long ago. And with short queues at many shards, one long one made the whole program strict.

## On 100 machines, and the slow spell

With a to f, 24 of 15.6 million replans failed, and 78 in the minute before, against 1,553 before, nearly all of those on one starved planner. Other changes came with it. Every failure was a refusal, in seconds whose p99 was under 400 ms. So were all 6,080 in a zone's restart, when no call reached its deadline.

I did not trace them. By the code, two estimates can refuse so early, and both multiply a queue by one slow round trip. The one for a lone queue is deleted. The program-wide ones now apply only if new work comes a quarter faster than it did while it flowed.
Otherwise the cluster has been seen to do this rate, and is taken to be in a slow spell. That ends when waits of two fifths of the deadline are common, or after a second if the backlog would take half of it at the rate that is being done.

`LoadShedderTest` holds these rules. With them, and the other changes of that day, none failed in seeds 2 and 11 of the simulation. **They have not run on machines.** The price is that a cluster which has really lost capacity, at an unchanged load, begins to refuse after one to four seconds, and not under one.

That price was looked at again, and stays. For its first seconds a cluster that has slowed for good looks just like one whose leader is cold. Without the rule, `ColdLeaderTest`'s slower leader has 1,271 calls refused, and with it none, at a p99 of 1.3 s.

## What was weighed

**Deleting the rule for lone queues.** In the five new runs it made no difference. With one of 32 nodes made 500 times as costly for 8 s, of 48,000 replans, seeds 1 to 3:

| | refused | reached their deadlines |
|---|---|---|
| before | 1,309; 1,022; 689 | 100; 386; 776 |
| a to f | 834; 790; 530 | 555; 593; 0 |
| a to f, and any queue is the whole program's | 1,227; 1,291; 1,178 | 443; 405; 743 |

So it saves a third of the failures there, and stays. **The price of f** is that a shard which really is overloaded, among many that are not, has more of its excess reach the deadline.

**Credit.** My guess was that a stalling leader's window collapses. A trace of its rounds showed that it doesn't: it stayed at 80 to 250 KB. Unlimited credit moved the wait from the program to the shard, and left the p99 where it was. So credit was not changed.

**`TurnCaller`** [is now timed](handing-over.md#on-real-processes), and stays.

## On four nodes

Three runs each, in turn, on a machine that ran nothing else. The old build also had `TurnCaller` off, and the new one does not have the slow spell. The host took time from the new build's second and third runs.

| | before | a to f |
|---|---|---|
| indexed commits a second, 256 callers | 33,800; 31,700; 31,300 | 33,800; 33,600; 27,500 |
| requests for each | 5.11; 4.89; 5.10 | 4.78; 4.83; 4.89 |
| p99 at 160,000 replans a second, ms | 5.1; 5.7; 4.9 | 4.7; 5.0; 5.8 |
| stored over live, at 20,000 a second | 1.14; 1.13; 1.14 | 1.17; 1.21; 1.19 |
| p99 of 3,000 bookings a second, ms | 7.8; 7.8; 7.6 | 7.3; 7.8; 7.6 |

I take the 5% more that is stored to be the larger pools, which so few shards no longer have.

## What stands in the way

- **The p99 fell little:** by 3% in the first five runs, and 9% in the others. What is left of the slowest 1% is the stalls themselves: the planner's own, and those of the order's home, which a replan meets twice.
- A pool has at most 6,144 blanks, so that it fits in a root update. At full size a remote pool then lasts 0.5 to 1 s, where it lasted 0.35 to 0.7.
- A shard that has just been taken on has only a small pool, so those commits wait for one round trip. To spare them that, the program would have to say what it is about to use.
