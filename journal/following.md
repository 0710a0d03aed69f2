# Following a commit, and reading ahead

**Decision.** The next in a program's queue for an object begins when the commit before it has *left*, and reads what that will write (X17). An attempt that follows one of many reads makes them all at once (X18).
A large transaction queues in its program for all its keys, and claims only after a loss that its own program can't have caused. No frame or record changes.

**The problem.** Four rows of `./driftwood calls` had one cause. `transact`, `map update`, `index put` and a list's `add` in a transaction each took about 2.2 requests, so little was wasted. But a tenth of the calls want one key,
and each turn at it was a read and a synced write. That bounds a key at one commit for each sync, and the whole at ten times that.

## Options

| option | |
|---|---|
| Combine the library's own calls on one key into one transaction | Not built. It does nothing for a user's body, and so for two of the four rows |
| Hand the turn on when the commit leaves, and have the shard hold the next read back | Not built. It saves a hop, and leaves one sync for each turn |
| Let a leader answer from what it has not yet committed | Not built. Every program would see such data, and the leader would need a second heap |
| **The next attempt reads from the last one's answers and writes** | Guards are by value, so a follower of a loser loses too, and shards need to know nothing |

## What following costs

- **A body may see a change that never commits.** That attempt always fails, and guarantee 17 now says so.
- **Blanks.** An immutable object is not validated. If a loser's blank went back to its pool, another transaction could make another object of it, and the follower's guard on the reference would hold.
  So a blank that has been shown is never given back.
- **A handle on an object that will never be made** could be stored by a body that uses a scope, or be read until the deadline. Any such use now ends the attempt, and the next one waits for its turn as before.
  An independent check found one path that missed this, a peek at one field.
- **Followers lose together** when another program gets in. Each must be paid for by earlier commits, so the number doubles with each round trip, as in TCP's slow start.
- **Only commits of one write are followed.** A counter that is written beside an object on another shard still takes two rounds a turn: about 400 a second on four crowded cores.

## A hundred puts in a transaction

Each is one run of 4 s with 256 callers and 10,000 keys, on eight cores of a busy Xeon. The rows accumulate.

| | 100 puts: a second, requests, missed | `putAll` |
|---|---|---|
| before | 13, 806, 215 | 93, 459, 0 |
| reading ahead | 31, 641, 115 | 62, 487, 22 |
| queueing for all its objects, by exact keys | 12, 854, 219 | 30, 534, 183 |
| a first loss does not count if another is ahead of it | 22, 628, 188 | 297, 183, 0 |
| **no claims at all,** as an experiment | 271, 207, 0 | 270, 187, 0 |

My guesses were the hundred round trips, and then false sharing in the program's queues. Neither helped by itself. **The cause was the claims.** A claim is on one of 16 classes of a leaf's keys, so one on a hundred keys turns down
most other large commits. Those had then lost in their turn, and claimed too. A slow first attempt was enough to start that, since one that is short of time claims at once.

So a large transaction's first loss never counts, nor one that it suffers while another of its loop has a claim. Reading ahead and exact keys were not timed again without each other.
**Not mended:** large transactions of *several* programs still need the claims, and were not timed. Exact keys in claims would take a new form of that request.

## Calls on sizes that nobody had tuned to

`./driftwood calls --sizes 37,260000 --callers 96`, once. No call was missed. Two gaps stood out.

- With 37 keys, 100 puts made 77 a second, and `putAll` 458. They rewrite the one leaf whole, and a follower did not look keys up in that. It does now.
- A mutable value away from its key took 4.9 to 5.1 requests to `get`, since a transaction read again what the scope had just read. It now only validates that. It still takes two synced writes (X8).
  Values that moved with their leaf would end that, and the nine requests of ten entries of a sorted map.

## Checks

In 15% of the simulator's runs, crowds push onto one stack, and some runs of collections have eight threads on two keys. `foreseen-image-not-validated`, `foreseen-reading-believed` and `followed-blank-given-back`
all fall at seed 6. `FollowingTest` catches `unconfirmed-object-escapes`, and `CrowdedKeyTest` has real threads.
