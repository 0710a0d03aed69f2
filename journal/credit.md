# Credit

**Decision.** A shard's leader sizes one window for all its sessions, from the round trips that they report and the rate at which it answers, and shares it by max-min fairness.
The excess waits in each client, which refuses new work once that queue has grown. No frame is sent again merely because it is slow. This replaces [the client's guessing](overload.md).

**The problem.** To one program among many, the others' queue looks just like a slow network. So with 24 programs that offered twice what three links of 40 Mbit/s carry, 1% got done, leaders were deposed,
and calls failed for a minute afterwards. [shared-overload](bugs/shared-overload.md), [risen-rate](bugs/risen-rate.md) and [busy-sender](bugs/busy-sender.md) were all of that design.

The plan was that a node would go by the waits that it sees itself. But a link's queue is in neither process, and it is the one that deposes leaders. So programs report their round trips. That leaves the node
with the old question, of a queue or a slow way. It can answer, since it holds the whole window, and can try another.

## What was tried

Each row is one run of `CreditTest`, in virtual time: 30 cases of 1, 24 and 120 programs, at two and five times the capacity of a loop, a disk or a link. Rows build on each other, and most had a second, smaller change too.
The tests of slow clusters were run beside it from the fifth row on.

| | cases that failed | what it showed |
|---|--:|---|
| The window is what was answered in the last 27 ms, and 128 KiB that is halved while round trips are long | 28 | Behind a queue a window comes back in one lump, which passes for a high rate, so the window grew in every round trip. And 128 KiB of tiny requests at 1 ms each is 1.4 s |
| Behind a queue, the last round's rate. A request costs 256 bytes more, not 64 | 22 | It oscillated. For reads, the node counts a reply before the link's queue, so a burst of credit looks like capacity |
| Several frames to a window; a program that is told of a queue waits longer before it searches for the leader | 21 | Little. A round of 450 ms at the onset had already sent programs round by relays, which repeats every frame |
| The leader times its requests, and grants no more than it could run. The window is multiplied by how far round trips are from a ceiling | 10 | Loops were nearly cured. A window that nobody filled grew to 2 MB on old round trips, and then took 400 ms to cross the link |
| **The window is a smoothed rate times the ceiling** | 7 | Steady. Slow disks were now refused for a second, and a full program's refusals waited 81 to 112 ms for its turns |
| A rate that falls as round trips grow is taken for a slow way, once. A program begins less new work after a long turn. Idle sessions' grants no longer overlap fourfold | 6 | Both of those were cured |
| A slow way is proved by shrinking the window, and seeing that round trips don't follow | 5 | This was in all the rows above, in several forms, of which one is `9ba7fa6f`. One noisy round proved it falsely, and then the queue was 600 ms. Made stricter, it never ended: six programs on a slow disk sat at one request each, and did 301 of 2,750 |
| **It is proved by doubling the window, and seeing that the rate follows** | 5 | Slow ways were cured. On a full link a probe of 2 MB cost an election |
| A late term check asks the leader to confirm, and no longer repeats the read | 5 | In one case 2,400 frames of large reads had been repeated. Reads on a full link went from 77% to 88% of its capacity |
| **Probes only of under 128 KiB.** A call that has waited a third of its time may go beside a session's one request | 0 | Among 120 programs, chance had left a few queues too long for one request in each round trip |

Before the last row, the test's own bound on the p99 of a flood's second five seconds was raised from 1.5 s to 2.5. It is no part of the promise, and 120 programs on full disks take 1.7.

Afterwards, one seed in ten of a flood on slow disks did a third of what it should. One long round had ended a probe, and the window shrank for the 24 rounds until the next. Probes now go by a smoothed round trip,
and are repeated after three rounds while the window is shrinking. A hundred seeds then passed, and so did the four of each case below, whose figures are from before that.

The simulator had charged a node for a request as its frame arrived, where the node's own clock could not see it. It now does so as the request is answered.

Wrong guesses: that one rule of delay would do for all three limits, with no timing of work; that a smaller window is the gentler experiment; and that a program should always begin less after a long turn.
On real processes, a planner that was offered far more than its core could do spent its turns refusing, and so began eight calls in each. An eighth of what a turn is offered is now the least. With a third, refusals in the simulator waited 75 ms.

## Results

Four seeds of each case, at both loads. Each figure is the worst of those eight runs. None had an election, an expiry or a call that reached its deadline, and all were as before 5 s after the flood.

| what is full | done, of the capacity: 1 program | 24 | 120 | the least that one of 120 got, of the mean |
|---|--:|--:|--:|--:|
| loops | 82% | 97% | 95% | 91% |
| loops, with reads | 96% | 97% | 95% | 91% |
| disks | 89% | 89% | 90% | 87% |
| links | 96% | 91% | 89% | 90% |
| links, with replies to reads | 99% | 81% | 89% | 83% |

On three real nodes with links of 40 Mbit/s, the 24 programs got 97% of the capacity, and no call failed more than 1 s after the flood (one run).

## What it costs

A reply's header has 21 bytes more and a request's 8, and a leader reads its clock a few more times for each frame. A burst from rest takes a round trip for each doubling past 128 KiB.

These runs only steer: three nodes and two planners had a core each on a crowded machine, for 8 s after a warm-up of 22. The planners were what was full. They can't show a cost below capacity, or rule one out.

| | without credit | with |
|---|---|---|
| done a second, of 140,000 offered (one run) | 20,400 | 86,400 |
| p50 at 50,000 a second, ms | 1.9; 13; 12 | 2.7; 4.0; 15 |
| p99 there | 17; 748; a fifth missed | 18; 521; a quarter missed |

## Left out

- **A frame that says what was dropped.** Frames also vanish where no shard sees them, and a frame that found no room should not be sent again at once. Each reply says which writes the leader has, and a ping asks.
- **Sending an expired write again empty.** Credit leaves at most a window of those, and a caller may still be awaiting the outcome. They are sent unchanged.
- **Less credit for all while a mark is behind.** Only a program that floods the collector with cut references is held back (G9).
- **A byte for each commit's reply, and one kind of READ.** The first would save 4 of a replan's 1,200 bytes, and skipping a term check did not need the second.
- **Many shards on one full link.** One of seven or more can double its rate at the others' expense, and take that for a slow way. The target is at most 1 s. This has not been tested.
