# Undoing a change to a root

**Decision.** An operator protects a root by name, and the roots' shard then pins each target that it loses, until a time by the clock in its log. A program puts one back with a ticket and a compare-and-set.
Who last removed or replaced each root is replicated state, and the leader logs from that.

## The problem

A root that was cleared by mistake took everything with it in about three seconds, and no log said who had cleared it. The only remedy was to restore the whole heap.

## What was weighed

Only the chosen design was built, so there are no figures. A request that changes no root pays nothing, and an entry pays a few comparisons.

**When there is no room for another former target.**

| | |
|---|---|
| Drop the oldest | A program that is stuck in a loop pushes out the one target that matters, which is just the accident to guard against |
| Drop the newest, or the one that stood for the shortest time | It usually keeps the right one, but "kept for the stated time" is then no promise |
| **Refuse the change** | The promise is absolute. A root that is replaced all day can't be protected, and its error says so |

Putting a target back frees its own place, so that works at the limit too.

**How to put one back.** The first plan was an operator's record that sets the root. But a change of a root must respect prepared readers, claims, and whatever programs have been told of it, and a repeat of the command must not
undo a later change. A program's write has all of that already. A new operation to read a kept target would have let any program do so. So the operator's record only issues a ticket, and the client needed no change.

**Where the log line comes from.** If every member logged as it applied, each restart would log old changes again. If only the leader did, a change that committed just as it died would be logged by nobody, and a request that is
rolled back must not be logged at all. So the latest change of each root is in the state, a leader logs what is new after each entry, and a new leader repeats the last two seconds. A shard knows only a program's id, so the coordinator now logs each name as it joins.

## Tests

A quarter of the simulator's seeds protect a root, change it by batches and by commits, and put targets back, through all the faults and foundings. The operator's listing must have all that a program was told that it had displaced.
The planted bugs are `former-target-not-traced`, `former-target-ends-early` and `former-target-never-ends`. `ProtectedRootsTest` follows the manual on real nodes, through a power cut, a backup and a restore.

Torture does not protect a root yet.
