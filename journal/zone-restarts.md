# Why a restart of each zone failed calls

**Decision.** A transaction looks a key up in a leaf that it has already read whole, with no request. That mends one cause. Two others remain wherever the cores are short.

## The problem

No run of the outside check had kept D31, that restarting one zone at a time fails no call. The failures had not been traced.

## What the record showed

The first guess was a slow hand-over. It was wrong: in the run that was traced, all 14 of those took between 7 and 190 ms, and no plain write on a register took over 310 ms.

What changes is the cost of a round trip. The check runs six nodes and three programs on shared cores, and each restart adds two cold JVMs. The mean read went from 5 ms to between 15 and 32.
The one call that failed streamed a map of 150 entries and put each again. Every put looked its key up at the shard, though the stream had just read that leaf. It took 0.3 s at best, and over its deadline of 3 s then.

| | reads for that transaction |
|---|--:|
| before | 161, of which 150 came one after another |
| with `191e4deb` | 11 |

The commit validates the whole leaf anyway, so this adds no conflict. It is in `Transaction.lookUpAsync`, and not in the map's scan, so that it serves every way of reading a leaf. An immutable value, or one with lists, is still read again when it is replaced.

## What remains

[Of two runs since](../results/outside.md#restarting-each-zone), one kept the promise and one did not. Both had four cores, where the check asks for eight. In the second, reads took 20 ms or so on average throughout, and 22 calls were refused before any node was stopped.

- **21 of its 25 failures** were transactions that queued for shared objects. That is [standing-queue](bugs/standing-queue.md).
- **The other 4** were a transaction that adds 60 elements to a list, one call after another. How many requests each of those calls makes was not counted.

The promise has yet to be tried on eight cores that nothing else uses.
