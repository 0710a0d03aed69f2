# Three cliffs in collections

**Decision.** A scope's `putAll` in an indexed map is a series of transactions. Scans report empty leaves, and one report has a whole trail merged. A collection that a call has found deleted lets go of its handles. Each of the three needed only plain use to show.

## A `putAll` that fought itself

It began a transaction for each of 2,048 entries at once. In a new map they all meet at one leaf of the index, which takes 255, so 2,000 entries ran out of time on an idle cluster.

A window of 128 would keep one key for each value under that, but not twenty. So `PutsInTurn` makes one transaction after another, of up to 1,024 entries, and halves that after each lost attempt. The 2,000 now take 145 to 200 ms, on four busy cores.

- The first version made four requests for each entry. After the root had split, all of the next 1,024 look-ups went the old way together. It now reads the leaves that get many keys first, as `load` does.
- It also refused the good entries beside a bad one, which an existing test showed. A refusal now halves the transaction until it has found the entry.
- **The cost:** in a large map the old way had all its transactions in flight at once, and may have been faster. That was not measured.

## Empty leaves after a purge

Only the program that emptied a leaf merged it, one transaction for each, from a queue of 4,096 that was lost when it closed. After a purge of a million entries, a transaction could not read the ten that were left. [Guessed edits](cheaper-indexes.md) make this worse, since a guesser does not know that it has emptied a leaf.

- `Merger` now peeks at an empty leaf's siblings, merges the whole run in one transaction, and goes on past each end of the parent. In that purge it keeps up with the removals, and the next program finds the first key in 215 requests.
- A scan reports an empty leaf that follows another. To report each would have had every poll of an empty queue try to merge its only leaf.
- A transaction's reports wait for its commit, or it would lose to the merge. But one that is too large ever to commit must report too, so it does at every 256.

## A deleted map that stayed stored

An open collection holds its header, and so kept all of a deleted one alive. A failed check of its root now makes it look again a second later, and close its handles if the root has gone. Its next call opens it afresh, so a root that is put back still works.

- `ref()` promises a handle that lasts until `close`, and a program may be using it to give the map another name. So once it has been called, nothing is let go of. The second is for a program that calls it just after removing the root. **One that calls it later, after a call has failed, now gets `ClosedException`.**
- The handles are set aside before the root is read, and closed after. In the other order, a call that began after the root was put back could have failed.
- **Not mended:** a program that never calls the collection again still keeps it. A timer for each open collection would count against the program's waiting calls. The place for it is the renewal of delegations, which hears of each recall.

## Not mended: 100 puts in a transaction

In `./driftwood calls`, on four busy cores, one caller makes 59 to 82 a second, and 256 callers 11 to 28, with misses. The aim was 250. Each `put` returns what it replaced, and so waits for a round trip: 12 ms for the hundred. The callers' keys overlap, so they take turns, and each turn is that long and more.
A retry could ask at once for all that the last attempt read. But `putAll` in a transaction does just that, and makes only 84 to 95 a second with 256 callers, against 264 to 319 with one. So most of the gap is in handing on turns for a hundred keys, and it was not built.
