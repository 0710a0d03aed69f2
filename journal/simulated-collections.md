# Collections under the simulator

**Decision.** Run a program's blocking calls on virtual threads, strictly one at a time, through one hook in the client. Judge every call on maps,
indexes, a list and a plain record against one model, by one search. It catches all 12 bugs that were planted in collections, and found three real ones.

**The problem.** Typed objects and collections were 7,600 lines that no seed reached, because their calls block and the simulator has one thread. Many of
the recorded bugs were there, and they are about to be reworked. So the workload uses only the public calls, and knows nothing of leaves or pages.

## Running code that blocks

Only the last of these was built.

| option | |
|---|---|
| Give every collection a form with futures, and drive that | It would test the code that users don't call, and is the rework itself |
| Let a blocked caller run the world's loop from inside its wait | A second caller would nest inside the first, and so always have to finish first |
| The JDK's internal continuations | The quickest switch, but it needs `--add-exports` in the compiler, the tests and the launcher. And the client tells its loop from its callers by their threads |
| **A virtual thread for each caller, and a pair of semaphores** | The seam is one line in `Engine.await`. A flat profile of 120 seeds had nothing of it near the top |

Two places in the collections read the real clock: the retries of a list's append, and the wait for another thread's split. Both use the client's own now.
A seed took 743 ms on a crowded machine, for 135,000 events, where a seed of untyped objects has 260,000.

## The model

Each value has a stamp that no other has. A call is a short program over numbered cells, so a transaction is judged with its own writes. Three things made one search over everything affordable.

- **A call with no answer is tried only where it could matter** to another that may come next. Otherwise each dead program doubles the search, since a wrong guess about an unrelated key shows only much later.
- **All the reads that fit are taken in one step.** A scan in a scope is a read of each key that it covers, with an instant of its own, so there are thousands.
- **The state shares its pages,** and is compared by a digest.

In 3,000 seeds only two searches met over 20,000 dead ends, and the worst 53,547. One that meets a million fails, and says that it gave up.

The scenes that hold garbage to three cycles are left out, since the books cannot know which branches a map remembers. In their place the programs close their collections at the end, and stay. The heap must
then hold just the records that the last reading found, which shows both a handle that was never let go and an index that keeps what its map has dropped.

## What it reaches

A leaf takes 64 keys, and production code has no switch for tests. So programs fill and clear runs of up to 70 keys, and some values have 20 keys in an index. In 3,000 seeds at `866d5e92`, with counters patched in:

| | |
|---|---|
| calls done, and transactions | 483,859 and 153,161 |
| leaves split, and merged | 20,537 and 3,800 |
| branches split, and merged | 35, and **none** |
| indexes dropped, and maps deleted | 396 and 1,330 |
| outcomes that were unknown at first | 1,760 |

So trees of three levels are thinly covered. Nor does it reach keys other than `Long`, a list with a name, `setAll`, watches of collections, threads that share a transaction, a founding, or a client that joins again, which an embedded one never does.

## Planted bugs

Ten of the twelve fell at once, within 60 seeds. The other two showed what the workload lacked.

- **`root-not-checked-after-write` survived 400 seeds.** A write that lands after its map's deletion overlaps that deletion, so the search put it first. Only somebody who reads the old map in between can tell. Now the program that deletes one does so. That change and the stutter below were made together, and it fell at seed 50.
- **`value-read-after-it-left` survived 400.** It needs a whole transaction between the two requests of one read. Programs that stutter, standing still for up to 60 ms again and again, were not enough (1,200 seeds). Nor was it enough to weight the calls towards moves
  in a tenth of the runs (1,500). It took a run of its own, with four keys and three busy programs, in one seed in twenty. Then it fell at seed 72.

## What it found

| | |
|---|---|
| [search-of-a-deleted-map](bugs/search-of-a-deleted-map.md) | in the first 120 seeds |
| [set-of-a-new-object](bugs/set-of-a-new-object.md) | once in 3,000 |
| an older program was refused for removing one element of a set, and then adding another, in one transaction | in the first 120 seeds, in the new [merge](older-writers.md). It had kept only the last write of a field whose old value was still being read |

None lost data. My own mistakes were more: hashing the handle of an uncommitted object, holding a failed attempt's maps against the next attempt, waiting for an expired program that would never call again, a last reading that needed room in a full heap, and not awaiting an unknown outcome of `dropIndex`.

One failure in the first 1,500 seeds is **not fully explained**, and had nothing of collections in it. In the scene of unseen damage, a node passed the scene's test that it could restart, and then, at the power cut under a second later, found its latest segment corrupt. It set its copies aside, and
the groups waited for an operator, whom that scene does not have. Nothing was lost. My guess is that the damage lay in a part of the file which had yet to be needed when the scene looked. That workload was never committed, so the seed cannot be run again, and the next 6,000 had nothing like it.
