# A budget for a queue, and not for a distance

**Decision.** A process with many links has no budget of packets until its round trips show a queue, and it saves packets (N8) whenever it has none. With a round trip of 1 ms, 100 nodes went from 15.0 / 24.2 to **6.6 / 9.4**.
The price is on a network that does need the budget, which is overloaded for a moment before it gets one. All figures are simulated, from one seed, as p50 / p99 in ms.

**The problem.** One test, whether the least round trip was under 0.4 ms, decided two things. Above it a process gave up convoys and deferrals, which filled the nodes' loops. And it took all delay above that least for queueing,
jitter and those loops included, so it rationed its packets and went through relays. Neither has to do with distance.

## What was tried

The tunnel's rows are `--network tunnel --orders 256`, and the others `--network ordinary --round-trip 1`.

| | at 1 ms | on the tunnel | |
|---|---|---|---|
| before | 15.0 / 24.2 at 100 nodes, [from the last entry](seeing-scale.md) | 20.6 / 34.3 at 25 nodes | |
| the constant at 1.5 ms, in an earlier study | 6.3 / 9.2 at 100 | | The cliff is then at a longer round trip |
| Count only the delay above twice the least and 0.4 ms, and save packets unless grouped | 6.3 / 8.9 at 49 | 26 / 78 at 25 | |
| The same, but save none while the budget is mostly spent | | 23 / 81 at 25 | So the savings were not the harm |
| That allowance alone | | 38 / 94 at 16, and 19 / 32 without it | |
| **The old budget, but only once a queue has been seen** | **6.6 / 9.4 at 100** | 15.7 / 51 at 25, and 16.1 / 32.7 a little later | |

**My first guess, a rule with no state, was wrong.** A budget that leaves jitter out aims at a full tunnel, and probably swings about that. The old one works on the tunnel because it counts jitter, and so stays short of it.
But under that budget the tunnel looks just like a jittery network that needs none. No measurement can then tell them apart, so there must be a memory, and a trial.

## The rule

A queue is a median round trip of more than twice the least, and 2 ms. The 2 ms is no new constant: it is the delay at which the budget is least. A real tunnel had 4.9 ms at 12,000 packets a second, and 1.7 at 4,000.
The budget is kept for 2 s after the last queue. If one is back within 10 s of its lifting, it is kept for 16 s, and then 128. A network that is quick to two hosts still never has one.

Two faults of its first form showed in longer runs.

- **It applied to small clusters too.** Four nodes on the tunnel then had a p99 of 57 as the load began and 52 in a trial, against 21, and at 1 ms they gained nothing: 7.2 / 10.3 either way. So it applies only to a process whose traffic is thin (N8).
  Those four nodes now run exactly as before.
- **A trial counted as failed only if the queue was back in 2 s.** Among 49 nodes on the tunnel it had not plainly come back a second later, and groups last for 2 s. Trials might have recurred every few seconds. Hence the 10 s.

## What it costs, and where it holds

The longer runs are from before those two changes, which should not affect them. Both of the tunnel's first two rows have [the new turns](routes-hold.md).

| | without | with | |
|---|---|---|---|
| tunnel, 100 nodes: warm-up; steady; after the burst | 30 / 79; 30 / 65; 36 / 65 | 42 / 117; 38 / 92; 40 / 72 | **Worse.** The run ends 1.8 s into the load, with the nodes still taking to groups |
| tunnel, 49 nodes: warm-up; at 2.5 s; the second after that | 29 / 52; 33 / 55 | 27 / 110; 34 / 57; 36 / 76 | That last second is the first trial |
| tunnel, 25 nodes: warm-up; steady; after the burst | 21 / 51; 21 / 34; 21 / 34 | 18 / 83; 16 / 51; 16 / 33 | The nodes see no queue, and so defer |
| 3 ms, 49 nodes, in the warm-up | not run | 14.4 / 23.7 | Nothing is relayed or waits, so there is no next cliff there |
| 1 ms, 40 nodes, at 4,500 a second each and then at 2,083 | not run | 9.1 / 17.8, and then 5.4 / 9.0 | The planners' full loops bring in the budget, and no groups |
| 0.2 ms, 20 nodes, with `--stalls 5` | 3.2 / 13.4 | 3.2 / 13.4 | The same in every figure, with neither entry's rules and with both |

**Not run:** 400 nodes, an overload at 1 ms among enough nodes to form groups, a second trial, and any real network. At 1 ms the p99 is only just under 10, and four nodes have about the same, so what is left is the round trips themselves.
