# Many keys at once

**Decision.** A map's reads and writes are written once, as chains of futures over lists of keys. A blocking call runs the same chain, and waits after each step (`Pace`). The loader is ordinary transactions, on sorted chunks whose leaves have been cut beforehand (`MapLoader`).

## The problem

Every call on a map blocked, so 100 puts in a transaction were 100 round trips in a row: 1,260 keys a second, where plain puts from many threads did 12,000. To fill a map took a request for each entry and a split for every thirty.

## One code for both kinds of caller

| option | |
|---|---|
| A second, asynchronous copy of the writer | Not built. The rules for indexes, for older writers and for a full heap would each be in two places |
| A thread for each future | Not built. The client keeps to Java 17, which has no virtual threads |
| Blocking calls that just wait for the future | Not built. Records' constructors and index functions would move to the client's loop, which is one thread, and must not block |
| **Wait after each step** | A step that is chained to a finished future runs at once, on the caller's thread. So blocking calls behave as they did |

Two futures of one body can be in flight for the same key, and both would find it absent. The last step therefore looks again, under the body's lock, and starts over if the key has changed. The simulator plays that, and catches `overlapping-puts`.
Left to blocking callers is the splitting of leaves for a value with very many long index keys, which can take minutes.

## The loader

To build leaves from the bottom up, outside the tree, would work only for an empty map that nobody is using. Transactions work always, and keep indexes and names with no new rule. They needed three things.

- **Cut first.** Values are made beside the leaf that covers their keys. Were that the map's only leaf, all would land on one shard, and the leaves would then move away from them.
- **Read a crowded leaf whole,** in place of a look-up for each key. A load then takes 0.05 requests for each entry.
- **Keep chunks that are in flight far apart,** since each rewrites its parent.

The first version did 170,000 entries a second, with the client and four nodes on four cores. Two fifths of the loop's time went on searches of the skip list in which a transaction kept its keys, so that is now a hash table, and a leaf's changes are merged in one pass.

On a quiet machine, with four nodes on eight cores and the client on eight others, a million small entries went into a new map at 534,000 and 552,000 a second with up to four loops, and at 375,000 with one.
That is `./driftwood calls --only 'map load' --sizes 1000000 --client-loops 4 --node-cores 0-7`, at `aa523364`. The hash table was not timed by itself.

**What is left.** The simulator plays the futures, `getAll` and a transaction's `putAll`, but not the loader. A run that is much smaller than the map gives each leaf only a key or two, and then costs a look-up and a rewritten leaf for each. Merging runs from disk would mend that. A map with indexes is loaded 96 entries at a time, in one lane.
