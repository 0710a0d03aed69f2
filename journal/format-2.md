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
| an object with over 131,071 longs; a key near the limit that has zero bytes | allowed | **refused,** by name, before anything changes |

The last row is a gap in the promise. The header has no bit left for such a count.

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
