# Timing every call, and scans

**Decision.** `./driftwood calls` has a row for each public call, and prints its requests as well as its rate, since a count means the same on a crowded machine. A scan validates a leaf's distant values in one transaction,
reads a hashed map's shards side by side, and is shared out and resumed by plain ranges of keys.

## Before and after

```sh
./driftwood calls --sizes 50000 --callers 64 --millis 1500 --only 'end$|map forEach|build|stream'
```

Each is **one run, with cold JVMs, on four cores** that the four nodes and the callers shared, on a machine that was busy with other work. So the rates only steer. Before is `5eec268b`. After also has [names looked up once](bugs/tester-record-9.md),
which by itself takes two requests off a write, and one off each leaf of a scan.

| with 64 callers | a second, before | after | requests, before | after |
|---|--:|--:|--:|--:|
| a put at the end of a sorted map | 2,841 | 4,041 | 9.8 | 3.1 |
| the same in a transaction | 1,141 | 4,162 | 6.8 | 3.1 |
| a put at the end of an index | 183 | 2,430 | 53 | 5.1 |
| a list's `add` | 611 | 30,918 | 108 | 1.06 |
| `append` in a transaction | | 20,551 | | 2.2 |
| `add` in a transaction | 428 | | 8.2 | 6.7 |
| ten entries of a sorted map | 920 | 1,522 | 91 | 9.8 |
| *for each entry, with one caller:* `forEach` | 41,657 | 670,995 | 0.15 | 0.03 |
| the same in eight slices | | 1,081,027 | | 0.03 |
| the same with mutable values away from their keys | 9,519 | 132,729 | 4.6 | 0.86 |
| building an index | 4,463 | 68,602 | 1.31 | 0.13 |

A warm build of 500,000 entries reached 199,000 a second on those cores. The aim was 500,000, on cores of its own, which has yet to be timed.

That run had `add` in a transaction at 60 requests, since an append changed no field as far as a program's own queues knew. Timing the mend, on a new list, then showed `append` at 24:
those that lost as the first page grew had gone on to claim it. To have them queue no sooner than the writers of new keys did not help by itself (29).
To let those that do claim share one turn brought it to 2.3 among 64 callers, and 2.6 among 256.

## What else the whole table showed

- Every plain call is one request, at 130,000 to 900,000 a second among 256 callers once warm. A migration is three or four, and a message three.
- Whatever reads and then writes is bound by its busiest key, at 3,000 to 11,000 a second, with a p99 of 200 to 400 ms.
- A `get` of a mutable value away from its key is a transaction, at about five requests. A sorted map that was filled at random has about a fifth of its values so, which is most of what a range of ten still costs. Values that followed their leaf would mend both.
- Puts at the end of a tree collapsed at 256 callers: see [busy-ends.md](busy-ends.md).

## Scans

| question | option | |
|---|---|---|
| showing that distant values were their keys' | read the leaf again | Wrong: a value may have left, changed and come back (X8) |
| | a transaction that reads them all again | Twice the reads |
| | **a transaction that only validates what the scan has read** | If it loses, each value has one of its own, as before, so a busy value fails no scan |
| the first leaf of a range | read each value that is wanted | It was a request for each, and a transaction if it was mutable. Nobody had noticed |
| | **read them all with the leaf** | Not in a transaction, an index or after a loss, where the unwanted ones cost |
| sharing out and resuming | a cursor in the heap | Something to keep, lease and collect |
| | **a range of the tree's keys, as text** | It stays right through every split |

The planted bug `page-not-validated` survived 200 seeds. It fell at seed 72 once the run that chases moving values had four times the scans.

## Errors

A request that missed its deadline was told that its shard was too slow, even if it had left with a millisecond to live. A shard is now blamed only if it had 250 ms, or has gone silent. Otherwise the error says how little was left.
