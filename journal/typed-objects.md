# Typed objects, the list and the map

**Decision.** Types are records, copied by method handles, which decode a plan in under 2 µs. The list has three fixed
levels, and the map is a trie whose buckets split in place. (Both have since [been replaced](collections.md).)

All of this is reasoning, except where a figure says that it was measured.

## Types

**The problem.** Planner code should read like Java over domain types, and cost little more than slot numbers.

| Option | Why not |
|---|---|
| Interfaces with proxies, where a setter is a remote call | It hides round trips and outcomes, and two getters are two instants |
| Generated classes | A build step for every user |
| A hand-written codec for each type | It is the slot numbers again |
| **Records, copied by method handles** | Chosen. A read gives an immutable value as of one instant, which is just what the heap promises |

The handles for one type are composed into one tree when it is declared. Decoding an order and its plan was measured at under
2 µs in a profile of the planner. A field is named by `Field.of(Order::shipment)`, so the compiler checks its type.

**Adding a field.** Each component takes the next place in its row, so a layout is the same in every heap, and needs no table on
the hot path. The price is that fields can only be added at the end. Matching by name would allow any order, but a `Field` could
then not be a constant, and a misspelt name would silently be a new field. The registry remembers how many fields a type began
with. A write to a later one first grows the object, in the same batch, so nobody has to rewrite old objects.

**Type numbers.** There are only 16 bits, so hashing names would collide: 7% of the time with 100 types. The registry gives them
out. It is one immutable object under one root, replaced by compare-and-set, so a declaration of several types is all or nothing.
A type's name is its class's full name, or two unrelated programs on one cluster could not each have an `Order`.

## The list

Three fixed levels, and a link in the upper two never changes once it is set. So a program keeps them, with no invalidation, and
an element is one request away. Each page counts its own elements, which makes an append one batch on one shard. A size kept in the
header would have needed two shards to agree.

Looking up an order needed one addition to the client: a read that starts from a field (`Scope.follow`). Without it, each replan
would have fetched a whole page of 8 to 32 KB.

Every page that a planner keeps is a root that it reports in each cycle. For 100 million orders, in pages of 4,096, that is 25,000.

## The map

| Option | Why not |
|---|---|
| A fixed table of buckets | Its size has to be guessed |
| A trie in which entries never move, and a full node overflows into children | Every lookup reads the root, whose entries can change |
| Extendible hashing | A split must change the bucket and the directory together, across shards |
| **A trie whose buckets split in place** | Chosen |

A split freezes the bucket, copies it, and then links the copies in with one batch on the bucket's own shard. Anyone can finish
another's split, and the losers' copies are simply garbage. With manual deletion this would be the hard part.

An unknown outcome in the middle of a split is reported as a refusal, since the caller's own write has not been sent.

The list is tested at 900 million indices, nearly all empty, and the map at about 1,500 keys. Neither has been filled to its limit.
