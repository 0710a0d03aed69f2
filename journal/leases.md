# Leases: a range, ended by the heap's need

**Decision.** The default lease is 30 s to ten minutes. Between the two, a silent program is expired when the coordinator
forecasts that some shard will be full before the cycles after an expiry could free anything. A lease that a program asks
for is exact.

## The problem

The default was ten minutes, on the argument that [cycles go on through an outage](outages.md). They do, but they free only
what was born after it began. If plans live for two minutes, nearly all the garbage of the next minutes was born before.

With memory for 1.64 times the live data, killing one program that held nothing filled the heap in 145 s. For the next 450 s,
28 of 180,000 replans succeeded. With a death every two minutes, a heap of 4.2 times the live data filled and stayed full:
each death begins a new horizon, which makes everything old again.

**Why the simulator and an hour of torture missed it.** Neither ever used the default lease. Torture's programs ask for 14 s, and
the simulator's asked for 1.2 s, 2 s, or ten minutes followed by an eviction. The check of an outage demands that *new* garbage
goes, and exempts the old, just as the design does; and both workloads make mostly short-lived objects. So they confirmed the rule,
and never asked whether the rule was enough. A refusal for a full heap is a legal outcome in both.

## Options

Only the last was built. The others were weighed on paper.

| option | |
|---|---|
| A lease of 30 s | A program stopped in a debugger, or cut off for a minute, loses all that it holds with the heap half empty. |
| Free what the silent program is not known to hold | It may have read more since its last report, and may be only cut off from the coordinator. |
| Expire when a shard is full, or at a fixed share of its limit | Freeing takes cycles. What share is early enough depends on their length and on the rate of growth. |
| Forecast from the rate of allocation | Most allocation may be short-lived garbage, which partial cycles free. A busy cluster would always expire at 30 s. |
| **Forecast from the growth of stored bytes, shard by shard** | It needs only the sizes that heartbeats already carry. |

## The rule

Each shard is expected to grow in the next *lead time* as much as it did in the last, measured from its lowest point so that a
sweep in between hides nothing. The lead time is three cycles, four heartbeats and a sample. If that takes any shard to 95% of its limit,
every program past its minimum is expired, and a cycle is asked for. The pace of cycles aims to keep garbage that they can free under 90%.

- **Room for the next death.** A program that dies just before the heap runs short is safe for 30 s, and until then expiring
  the others frees nothing. So once two programs are past their minimum, a shard also keeps room for the most that it has
  grown in any 30 s of this outage. We don't keep that room for a lone death: it would end the first case's wait at about 82% full, by calculation.
- **No futile expiry.** While a shard is absent, or a program that must still be waited for, nobody is expired early.

**A wrong guess.** The first version took the steepest growth from windows that reached back before the outage. The simulator's scene
had just loaded its data, so programs were expired with the heap 67 to 71% full. The scene checks that too, not only refusals.

## Results

In the simulator, with production's timers (`DeadPlannerSceneTest`). The room is the fullest shard's limit over its live data.

| room | deaths | the oldest was expired after | the shard was then | refused |
|---|---|---|---|---|
| 1.64 | one; three seeds | 79 to 93 s | 93 to 94% full | 0 |
| 3.7, 3.8, 4.2 | every two minutes | 403, 419, 510 s | 88, 88, 92% | 0 |
| 2.5, with much short-lived garbage | one | 600 s | 87% | 0 |
| 1.04 | one | 30 s | full | 75 |
| 1.64 | one, with a lease of exactly ten minutes | evicted at 200 s | full | 158 |

With three real nodes and `kill -9`, at full time scale and about 400 replans a second (`DeadPlannerTest`, one run of each):

| room | deaths | expired after | the shard peaked at | refused |
|---|---|---|---|---|
| 1.64 | one | 94 s | 94.7% | 0 |
| 4.2 | ten, two minutes apart | five at a time, twice; the oldest after 510 s | 90.4% | 0 |

Each time the shard was back to its live data within two seconds. Both times in the second run, the expiry came just as the latest
death's 30 s ended, which is the case that the extra room is kept for. The heap was small: the allowance for long cycles has not been
tried on a large one. At a tenth of the time scale, on the earlier code, the first case fails with a full shard.

## What it does not solve

- A heap with less room than 30 s of growth refuses allocations until the 30 s are over.
- If some program dies every 30 s or oftener, one is always within its minimum, and old garbage is never freed.
- A new coordinator starts every lease afresh, so a failover just before an early expiry puts it off by 30 s.
- A sudden rise in the rate of growth is not foreseen.

## Joining again

After an expiry every call failed for ever, so a service had to be restarted, or rebuild everything that it had opened. Now the client joins again as a new program, and `Driftwood` stays the same object.

The new program has a loop and sockets of its own. Reusing them would save a few milliseconds, but a reply names only its frame's number, so a late one for the old program could be taken for the new one's.
Old handles are not revived, though many of their objects are still there: which ones would depend on timing. A collection that has a name is the exception, since its root has held it throughout. It is opened again if the name still leads to the same object.
