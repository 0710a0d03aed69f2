# Many writers at the end of a tree or a list

**Decision.** A participant locks the keys that it uses, and not their leaf (X12). A writer that has found room may overfill a leaf, and those that find it full share one split, in a transaction of its own.
A list's page chooses each append's field (X13). [timing-calls.md](timing-calls.md) has the rates before and after.

## The problem

Puts into a map with an index on the time went at 506 a second with one caller, and 172 with 64. Each locked the index's last leaf for two rounds and a delivery.
A list's `add` read the count and then compared it, and so took 111 requests among 64 callers.

Rates below are from four cores that the nodes and the callers shared, beside other work, with cold JVMs and one run each. They only steered. Trust the requests for each call.

## The tree

| option | |
|---|---|
| Join one program's puts into one transaction | Not built. It does nothing between programs, nor for a put inside the user's own transaction |
| The shard splits a full leaf itself, with a link to its right | Not built. It would end the pause at each split, but changes the stored nodes, and teaches shards about trees |
| Salt the keys | Not built. Every range would then be a merge |
| **Locks on keys** | A prepare keeps each change by its key, since neither an image nor an entry's number survives others' insertions |
| **and overfilling, up to a table's 255 entries** | Without it, of 64 who see one free place, 63 lose |
| **and one split for each program** | Those who wait take back their look-ups, make them again, and compare. So no body runs again |

Those three went in together, and were not timed apart. With 64 callers a put then took one request more than with one caller.

**It collapsed at 256 callers,** to 157 a second at 57 requests each, once losers had begun to queue inside their program.

| tried, in this order | requests for a put in a transaction, with 256 and 1,024 callers | |
|---|---|---|
| One that has read only absent keys of a leaf does not queue for it | 5.9 and 32, with two for the name | My first guess. Losers to a split had queued by a 64-way hash of their keys, and held up everybody else |
| Let those who waited go in crowds of 191 | 3.3 and 31 | My second guess, and wrong |
| **Never wait for a split while holding the turn at its leaf,** and wait again if the new leaf is at the brim | 3.4 and 4.7 | The cause. The split queued behind a transaction that was waiting for it, for the 250 ms that a turn lasts |
| The same without crowds | 3.8 and 5.4 | So they were removed. `feab6e50` has them |
| The same without the first rule too | 3.7 and 5.9, against 3.4 and 5.3 | The rate was about half, in noisy runs, so the rule stays |

The first rule could starve a writer where others really do queue, as consumers of a sorted map do. So it queues after all if its own program's queue turned it away, or a third of its time has gone.

Waiting again brought a bug of its own: a shared split that failed, as on a full shard, was tried until the deadline. It was found by reading, and mended within the hour.

Another was found by reading, before it was merged: a prepare that added to a table's tag and also changed a key lost the add. The fuzzer had not drawn that pair in 400 seeds.

**What bounds it now.** Everybody stops for each split, which is about eight round trips, and at most 255 entries go in between two. To get past that takes splits by the shard.
A transaction with more than eight changes in one leaf still rewrites it whole, and so conflicts. Values made beside the old last leaf stay there when the new one goes to another shard.
Pending insertions reserve their own bytes, but not the step to a larger cell that they may take together, so a decision can take a shard past its limit by that step.

## The list

`add` returns the index, so in a transaction it must read the size. The new `append` doesn't.

| option | |
|---|---|
| An escrow on the count, with the field chosen at the decision | Wrong. Decisions come from several homes in any order, so an append could land before one that had been confirmed before it began |
| The field chosen at the prepare | An abort leaves a hole, and two lists can disagree on the order |
| **The page's shard is the home, and chooses at the commit** | All the transaction's locks are held then, so that is the serial order. A second list on another shard is locked as before |

## Checks

`EntryLocksTest` has the rules, the shard's model has them for the fuzzer, and `BusyEndTest` nests 80 transactions of one attempt each.
The simulator caught the five bugs planted here within 27 seeds. Its programs have at most nine threads between them, so only `BusyEndTest` and the bench overfill a leaf by much.
No test holds the rules about queues, which cost only time: `./driftwood calls --only 'at the end' --callers 1024` shows them.
