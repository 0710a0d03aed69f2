# The first release's data

**Decision.** `convert` reads disk format 2 with that release's own jars, as it [reads the later ones](converting.md). Lists and maps come over as they were stored, and the client migrates each under its own header when it is first opened.

## The problem

What `1c855ed` stored was refused, though stored data is promised to open in every later release. Comparing that release's source with today's showed what differs:

| | in format 2 | what is done |
|---|---|---|
| references, roots, tickets, the registry of types, a record's fields | as today | nothing |
| the log and a shard's state | the same ideas under other names, and no transactions | the common reader now goes through `StoredLog` and `Internals` |
| a waiting message | keeps its own type, and its cell has no long | the reader takes the type from the message |
| a list | a header with 1,024 branches. Branches and pages are as today | one transaction rewrites the header |
| a map | a hash trie of buckets, with another hash | every entry moves to a B+ tree |
| an object with over 131,071 longs | its count had the bit that later came to mean "immutable" | its header is written anew |
| a key of up to 1,024 bytes, some of them zero | allowed | a zero byte counts once again, though it is stored as two |

## One more bit in the header

The last two rows were at first refused, by name. That broke the promise, and it was thought that the header had no bit left. It has none, but it has unused values: references and longs share 2 MiB, so both counts can't be large.

| option | |
|---|---|
| Take a bit from the type, or from another count | Each is used in full by some release, so it only moves the hole |
| Cut the object in two | A program finds its fields by number |
| A second word of header for such objects | Every offset would depend on it |
| Store the complements of the references and the longs | The first try. An object of exactly 2 MiB then has the header of its mirror image, and the largest one is such an object |
| **Store the complements of all three counts** | Built. A full object has no byte fields, and the complement of none is too many. No header of a later release changes |

To read a count now takes a test of one bit, which is set only in objects of over 1 MiB. Counts that don't fit would be read as wide ones that do, so `header` gives a fixed oversized header for them, and every check of size refuses it as before.
The size in the message of a refused `grow` can then be too high.

The longest stored key has doubled, and so has the bound that a descending scan sends for each leaf, to 4 KiB.

## Where to rebuild a map

Only the last of these was built.

| option | why not |
|---|---|
| In `convert` | The new order of keys has nothing to do with the old, so every entry would pass between machines. Surveys and the plan are small files that an operator carries |
| Keep the old hash, and turn each bucket into a leaf in place | The trie is not balanced, and every map would carry a second hash function for good |
| A further command, on the running cluster | It would have to trace the whole heap to find the collections that have no name, and it is a step to forget |
| In the client, at the first opening | It is one class that uses only the public calls of a map, so it follows any later change of their layout. Opening a map already builds a missing index |

The first idea was to copy a map privately and switch the header. But a hundred programs that start together would make a hundred copies. With one shared copy, a program that is late could put back a key that another has
removed since. To **move** each bucket, in a transaction that empties it, has neither fault, and can be resumed.

## Tests

`ConvertTest` has the release itself write on four real nodes, and stops them cleanly or kills them, with calls of every kind in flight. The load has a field of every type, a map whose header has migrated, a list with three
branches inside a record, messages, tickets, and enough writes for a checkpoint. One program is closed in the middle of the migration, and three then open the map at once.

Its first run found that a waiting message was described twice, since the common reader took every message to have the runtime's type.

Format 2 is not in `SimulatedConversionTest`, whose driver is written against a simulator that this release lacks. `FirstReleaseCollectionsTest` lays out by hand what faults could leave: a bucket that is frozen
in mid-split, and a lost bucket, value or branch. The frozen bucket and the lost value were handled, and [the other two were not](bugs/lost-bucket.md).

A forced recovery on the release itself was tried once, and is in no test. After `ConvertTest`'s load, two of the four nodes were killed, and the directory and two shards were forced on. All four data directories, two of them from
the earlier epoch, were converted, and everything read back. The survivors had every entry, so that run lost nothing.
