# A budget for a queue, and not for a distance

**Decision.** A process has no budget of packets until its round trips show a queue, and it saves packets (N8) whenever it has none. With a round trip of 1 ms, 100 nodes went from 15.0 / 24.2 to **6.5 / 9.4**.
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
| **The old budget, but only once a queue has been seen** | **6.5 / 9.4 at 100** | 15.7 / 51 at 25, and 16.1 / 32.7 a little later | |

**My first guess, a rule with no state, was wrong.** A budget that leaves jitter out aims at a full tunnel, and probably swings about that. The old one works on the tunnel because it counts jitter, and so stays short of it.
But under that budget the tunnel looks just like a jittery network that needs none. No measurement can then tell them apart, so there must be a memory, and a trial.

## The rule

A queue is a median round trip of more than twice the least, and 2 ms. The 2 ms is no new constant: it is the delay at which the budget is least. A real tunnel had 4.9 ms at 12,000 packets a second, and 1.7 at 4,000.
The budget is kept for 2 s after the last queue. If one is back within 10 s of its lifting, it is kept for 16 s, and then 128. A network that is quick to two hosts still never has one.

RESULTS
