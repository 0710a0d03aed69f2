# Checking the tuned data path

The tuning added threads, native memory, and paths that only a busy or large cluster takes. The simulator sees none of the first two, and
seldom reaches the rest. So the changes were checked independently: first by reading them, and then by making the rare paths common.

## What was found

There were two bugs, both from making reads and commits their own futures: [listener-holds-a-commit](bugs/listener-holds-a-commit.md) and
[listener-gets-a-wrapper](bugs/listener-gets-a-wrapper.md). No wrong answer, lost write, freed live object or crash was found.

## What was run

The lowered constants were in a scratch copy, and are not committed. The machine was crowded, so no time here is a measurement.

| Run | Result |
|---|---|
| Seeds 90001 to 90400, with commits waiting for refills at pools of 2, deliveries pipelined from 40 bytes, an outbox index of 16 entries, batches of 6 roots, prefetch levels of 4, losers guessed from the start, convoys of 2 stops, and 60% of seeds saving packets | None failed. |
| 3,659 connections closed by either end just after the node had been made to lend their writes, 1,656 of them under TLS | The other connections' frames were whole and in order, and no descriptor was left open. |
| The bench at 20,000 a second with TLS and `-Ddriftwood.grouping=thrifty`, with a node killed and restarted | No measured replan was missed or wrong. |
| Torture with TLS, two loops and `--grouping thrifty`, with writes lent after any turn, huge pages for any heap, and the small pools and deliveries | No violation in 273,587 operations and 5 faults. |
| Torture with no constant changed, seed 4401 and `--grouping thrifty`, twice | No wrong answer in 1,280,384 operations and 44 faults. **Both runs failed on time,** as follows. |

The first of those ran at a load average of up to 170, and broke promises 6, 7 and 19. Those of 6 and 19 were not traced, and did not come back on four cores of its own.
Each run broke promise 7 once, with a call that spent most of its time outside the node's pause. One waited out 10 s of its own program's pause, which came
next. The other began 1.7 s before the node was paused, while cold JVMs were taking up to 1.7 s for a transaction with no fault. The check counts the whole of any call that
overlaps the pause. It was left as it is. So promise 7 has yet to be shown on real processes that save packets.

## Suspicions that were wrong

- A wrong guess of a loser lets a later message pass that commit's. But the manual already says to wait for the transaction.
- A commit's prefetch walks its scope's list of new objects from the loop. But only an attempt has such a list, and its body has ended by then.
- Rationed marks could make a program with a short lease late with its report. But every program has 30 s for that.
- A small group could checkpoint without end beside large ones. But it is pressed only while it holds the oldest segment.
