# Building an index beside its writers

**Decision.** Tag the map's leaves during a scan, sort their index entries, and write whole index leaves, each entry only if its key is absent. Writers leave tombstones until the build ends.
The heap remembers which component an index is on, so writers that never declared it keep it up. `IndexBuild` has the steps, and [timing-calls.md](timing-calls.md) the rates.

## The problem

A build went at 7,400 entries a second. It took one transaction for each leaf of the map, in turn, with a look-up and the rewriting of an index leaf for each entry. And it stopped every writer that had not been deployed with the index.

## Sorting without locks

To sort is to let time pass between reading an entry and putting it in, and a writer may remove it meanwhile. Only the last of these was built.

| option | |
|---|---|
| Larger transactions, side by side | One that validates a thousand leaves loses to any writer, and random keys still cost a leaf each |
| Put all in, then scan again and take out what has changed | A builder that dies in between leaves stale entries of which nobody knows |
| **Tombstones** | Every step can be repeated, by anybody. The state is a tag in each index leaf, which writers validate anyway |

A leaf is tagged only once its keys have been worked out. Had all been tagged first, a value on which the function throws could no longer be removed.

On four cores that the nodes and the builder shared, beside other work, 500,000 entries went in at 176,000 a second, with 0.12 requests each. The client's loop was the limit, and half of its time went on noting each key as a change of its own.
Merging the run straight into its leaves made that 199,000, and took over a quarter off the loop's samples. A merge by binary search aims at another eighth of them, and was not timed by itself.
Much of the rest is holding references: a value is held by the scan, twice by its transaction, and again when the index leaf's tag is cleared.

**Costs.** A run is about a million keys. Once the index is some ten times that, each run has only a few keys for each leaf, and they are looked up one by one again, though hundreds at once. That size was not timed, and a sort on disk would mend it.
A build that is taken up again scans from the start. A tombstone needs room, so on a full heap a half-built index must be dropped before anything can be removed.
An index that a release left half built has no such tags, so it is dropped and built afresh.

## Writers that have never heard of it

| option | |
|---|---|
| They note each key in a backlog, which searches work off | Not built. It suits any function. But every search would then read one shard, a search in a transaction would conflict with all those writers, and the index would keep alive what its map had let go |
| **The heap names the component** | A method reference shows its name, so programs need no change. An index by a lambda, or on a component that the writer's record lacks, still refuses that writer |

## Checks

The simulator's first index is now on a component, and some of its puts go through a map that was opened without it. Fifty seeds had only 34 builds between them, so one seed in thirteen now does little but rebuild a small map under writers.
The four bugs planted here fell at seeds 1, 23, 25 and 70.
