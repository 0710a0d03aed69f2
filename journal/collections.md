# Maps, sorted maps and indexes

**Decision.** Each map and each index is one kind of thing: a B+ tree with fence keys, whose branches programs cache. A shard can search and change one entry of a node,
and knows nothing else of trees. Splits, merges and indexes are ordinary transactions. Reads on YCSB went from 38,000 to 46,000 a second to 111,000 to 155,000, on another day.

## The problem

The map was [a trie of buckets](typed-objects.md#the-map). A look-up fetched a bucket of up to 64 keys, held all their values, and then read the one that it wanted from another shard.
On YCSB that gave 38,000 to 46,000 reads a second against Hazelcast's 75,000 to 79,000, and skipping the map doubled it. Going through 50,000 values took 8.7 s, at one round trip each.
It also could not take part in a transaction, keep its keys in order, or have an index. And the documents' own lines, `create` and then `setRoot`, lost 50,000 shipments when a service started for the second time.

## What was chosen, and what else was thought of

None of the other options was built, so what is said of them is reasoning.

| question | option | |
|---|---|---|
| the structure | the trie for hashed keys, and a tree beside it for order and indexes | Two ways to split, scan and validate |
| | **one tree, with a hash before the key if order is not wanted** | A look-up in the cached branches is a search, not an index; it hardly shows in a profile |
| knowing that a cached way is right | validate the branches | Each split would abort all transactions below it, and all would lock the root |
| | **fence keys**, as in Minuet and FaRM | Only the leaf is read or validated. With the level as each key's first byte, they also catch a root that has grown, and infinity is an ordinary key |
| where a value is | inside its leaf | A change of 100 bytes would rewrite 64 KB, and nothing else could point to a value |
| | **an object beside its leaf** | It does not follow a leaf that moves. See below |
| a split beside a busy key | a frozen bit, as the trie had | One more state that any writer may have to finish |
| | **a full leaf takes only removals** | Full is frozen, and whoever meets it splits it |
| a transaction that overfills a leaf | split first, apart from it, and run the body again | Once for every 32 new keys |
| | **defer its changes to the end of the body** | They are then made level by level, each node once, and 3,000 keys can go into an empty map |
| `size` | a count in the header | Every insertion would lock it |
| | **read every key** | |
| a program that does not know of an index | each write reads the header | A second shard in every write, with or without indexes |
| | the heap keeps each index as a field's name | Any program could keep it, but it could not index "each terminal of the route" |
| | **each leaf has a bit for each index, and such a writer is refused** | The same bit says how far a build has come, so a build needs no lock, and anybody can finish it |
| a change to an indexed value's field, by its handle | let the index go stale | A wrong answer |
| | **indexed values are immutable** | |

The shards gained five operations: `GET_ENTRY`, `EXPECT_ENTRY`, `SET_ENTRY`, `SWAP_ENTRY` and `SET_IMAGE`. Four were planned. A commit reads its new objects' references from the head of a reply, so it needed a write
with no result. A table has at most 255 entries because the tracer takes a wider object in pieces, and a removal would shift an entry into a piece that it had passed.

## Where leaves go

A leaf that goes to another shard leaves its values behind, and they then take two requests. So a hashed map gives each shard a stretch of the hashes, and once leaves are narrower than that, they split in place.
A sorted map can't know where its keys will fall. With 100,000 random keys on four shards:

| | requests for a read | the fullest shard's share |
|---|--:|--:|
| hashed | 1.01 | 26% |
| sorted, with one new leaf in four sent elsewhere | 1.12 | 60% |
| **the same, but every one until the tree has three levels** | 1.12 to 1.13 | 27 to 29% |

The first guess was wrong because the first few splits decide who gets the rest.

## Keys that only rise

These are from 64 threads on a crowded machine, with the nodes' files in memory, so only their ratios mean much. Each is one run, and the hashed map's two differ by 20%.

| puts a second | |
|---|--:|
| a hashed map | 32,000 to 40,000 |
| a sorted map with rising keys, where all who find the leaf full try to split it | 2,600 |
| **the same, where one of a program's threads does and the others wait** | 6,000 |
| replacing values, with one index of 100 keys | 16,000 to 18,000 |
| filling an empty map with that index | 4,300 to 5,600 |
| the same, with an index whose keys only rise | 350 to 450 |

The last is slow because every write locks the index's last leaf for two rounds, and was left so. Locks on entries instead of objects would mend it. Building an index over 50,000 entries took 4 to 5 s, a leaf at a time, and finding 500 by it 3 to 5 ms.

## YCSB

The aim was to be ahead of both Hazelcast and Redis on all four workloads, and **it was missed**. Each run was 3 or 4 s, on cores of its own, but with other work on the same disk. [ycsb.csv](../results/ycsb.csv) has them all,
and a first round with too short a warm-up.

| thousands a second | A: half updates | B: 5% updates | C: reads | F: half read and update |
|---|--:|--:|--:|--:|
| Driftwood, one connection, four runs | 28, and 91 to 99 | 86 to 156 | 111 to 155 | 55 to 86 |
| Driftwood, three connections, three runs | 99 to 104 | 152 to 154 | 169 to 199 | 78 to 91 |
| Hazelcast, two runs | 87 to 93 | 100 to 118 | 128 to 132 | 71 to 80 |
| Redis with `WAIT`, two runs | 119 to 139 | 153 to 154 | 191 to 193 | 106 to 128 |

The peers are much quicker here than the figures that set the aim, which had Redis at 44,000 to 47,000. That may be the bindings: ours shares pipelines among the threads, and gives both peers one request for an update.

- **Writes wait for two disks, and the peers' for none.** With 64 callers that is the rate. With the nodes' files in memory, A went from 99,000 to 133,000, and F from 86,000 to 99,000.
- **One connection does not fill the client's cores.** On reads it used 2.6 of 4, and the nodes 1.4 of 8, with a p99 of 3.2 ms. Three used 3.6, with a p99 of 1.2. The guess is that the loop loses its core, for one of the scheduler's slices,
  to a thread that it has woken. That is not proved. A profile of the client was flat.

One thread goes through 1.1 to 3.0 million small values a second in a map, sorted or not, and 4.7 to 7.6 million in a list. The aim was 500,000.

## The list

An empty header, its first branch and its first page each had 1,024 references, so a list of three took 24 KiB. Growing each as it fills would have made a list depend on room at its header's shard for ever. Now, as in an inode, the header
has three references: to the first page, to a branch of pages, and to a branch of branches. Only the first page grows.

## How it was checked

`MapsTest` holds each kind of map to a `TreeMap`, from two programs, and `MapFaultsTest` runs writers while nodes are killed and paused. Their trees have three levels at most, and never fill the cache. So both were also run once with
nodes of 8 entries and a cache of 6 branches, and passed, with the checks of the tree's height and size left out or scaled. The five operations are in the shard's fuzzer. The simulator runs no map, since a map's calls block. No map has been filled past 100,000 keys.
