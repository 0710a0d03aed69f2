# Cheaper indexes

**Decision.** A new index holds only keys (B13), and a writer guesses the leaves that its edits go to (B12). The old form stays, as `Index.covering()`. Neither changes the protocol. Both came in `9ba3a8e5`.

**The problem.** A replan in [the planning bench](planning-bench.md) took 14.3 requests. Nine of them looked up keys in indexes: six that were to change, and three that only had to point to the order's new object. Nodes spent two thirds of their time applying commits.

## Options

| option | |
|---|---|
| Indexes that are local to each shard | A throwaway patch committed a quarter more than the design below. But at 48 shards a transaction that found one row took 98 requests, against 5, and any shard that is away stops every search. Rejected |
| Guess, and check only the leaf's tag | It gained nothing measurable in that patch, and would no longer notice an index that is out of step. Not built |
| **Key-only entries** | A write leaves a key that stays alone. A search must look each hit up in the map |
| **Guessed edits** | The map implies what the index has at a key, so a look-up finds out only the leaf. The cache nearly always knows that |

## What each gains

`./driftwood planning --jobs indexed,searching --callers 256,1024 --warm-up 12 --seconds 4`, with eight cores for four nodes, and 200,000 orders with uniform keys. Three runs of each in turn, against the parent `7ef95322`, on a 32-core EPYC with a second cluster on its other half.
**Its host was busy:** in each second, its processors together waited for the host from 0.4 to 3.7 s, most in the last run of the old code and the second of the new. Every audit passed, and no call was missed.

| commits a second | 256 callers | 1,024 callers | requests for each |
|---|---|---|--:|
| before | 16,318, 13,984, 14,124 | 25,950, 23,041, 18,916 | 14.3 |
| guesses alone (`--covering`) | 22,446, 20,127, 16,989 | 27,787, 19,096, 22,074 | 5.7 to 5.9 |
| guesses and key-only entries | 10,537, 18,418, 25,895 | 28,184, 35,591, 35,129 | 5.3 to 5.4 |
| 48 shards, before | 9,450, 9,065, 10,277 | 14,931, 13,444, 12,210 | 21.2 to 21.8 |
| 48 shards, with both | 11,437, 13,828, 14,579 | 19,546, 22,287, 16,853 | 9.9 to 10.7 |
| 1 ms each way, with both | 9,917, 7,859, 9,077 | 26,006, 24,610, 25,948 | 5.2 to 5.5 |

- Guesses alone gain about 40% with 256 callers, where round trips count, and **nothing with 1,024,** where the nodes are full. Look-ups are cheap for a node, and edits are not.
- Key-only entries take a replan from ten edits to seven, and that is the gain at the peak: the median goes from 23,000 to 35,100. At 48 shards it goes from 13,400 to 19,500.
- The delayed run has no baseline. Key-only entries were not timed without guesses, nor anything with uneven keys, nor beside Valkey.
- **The aims were 42,000 and 5 requests, and both are missed.** Nodes are the limit, with about 7 of their 8 cores busy, and the client at 5. After [the new lock table](lock-table.md) and the search in place, one profiled run on a shared machine made 34,900. Applying was still 60% of the nodes' time, and rewriting leaves 13%.
- Of the 5.4 requests, one reads the order and up to four commit. The attempts that look add 0.4. To look half as often would save 0.2, for perhaps 1% of the time, and let growing leaves get larger. It was not done.

## What searches pay

Sixteen callers each list one customer's 100 orders, beside 1,000 replans a second, in the same runs:

| searches a second | covering | key-only | requests, covering and key-only |
|---|---|---|---|
| in a scope | 6,644, 2,027, 4,177 | 3,157, 4,318, 1,443 | 90; 105 |
| in a transaction | 4,189, 1,289, 2,151 | 1,868, 657, 992 | 93; 113 |

These are noisy, but in a transaction each key-only run made about half of the covering run that followed it. Both forms ask for each value by itself, which is the larger cost, and could be one request for each shard.
By the medians, and so only roughly, key-only entries save the eight cores 17 µs for each replan, and cost them 540 µs for each such search in a transaction. So they win unless a service makes one of those for every 30 writes or fewer, and they are the default. A transaction can also find only about 4,000 entries on each shard, as it can of mutable values.

## How it came to differ from the design

- **All edits wait for the end of the body.** The design guessed or looked in `put`. But what a key has follows from the map either way, so `put` now reads nothing in an index. One path is left, many puts share one round of look-ups, and the choice to guess is made when the attempt's age and size are known. An index that is out of step now fails the transaction, and not the `put`.
- **Only a quick first attempt guesses,** of up to 16 keys in an index. A body that has thought for a second should not run again to save a round trip, and `transactOnce` must not lose for no reason.
- **A lost attempt is not a miss.** With uneven keys far more than 2% lose to each other. So a miss is a look-up that ends at another leaf than the cache named, or a lost attempt whose leaves the cache has disowned since. With rising keys and 256 callers that seems to stop the guessing, as it should: `index put at the end` takes 5.6 requests there, and 3.2 with one caller.
- **No rule about builds is needed.** A leaf that is being built has a tag, so look-ups count as misses, and guessing never begins.
- **A transaction peeks at its hits,** and depends only on those that the body takes. Otherwise `findFirst` would conflict with the writers of a whole leaf's values.
- **The first check of a hit's key made all of the value's keys, sorted.** With 1,000 keys to a value, a search of 67,000 entries took 56 s on a busy machine. Comparing them as they are made takes 23. It still grows with the keys of a value, as decoding the value does.

## What the simulator catches

Its maps now have either form, and some have keys that only rise. One kind of run has three programs guess, search, spread and drop in one map, and another has them expect each other's keys.

| planted bug | first seed |
|---|--:|
| `guess-only-inserts` | 11 |
| `second-edit-forgets-the-first` | 8 |
| `hit-not-validated`, `hit-not-checked` | 28, 27 |
| `expected-key-not-guarded`, which [had survived 300 seeds](peek-and-expect.md) | 17 |

`guess-not-guarded` seemed to be caught at seed 130. But that failure was a search of an index from before a salvage, which rightly throws, and which the simulator did not allow for. It does now, for an index that the program has not declared. The guard matters only at a leaf that is being dropped or built, so a scripted test has that bug instead.
