# Adds within bounds

**Decision.** A participant that only adds to an object puts each add in an escrow for its field (X10). An add is let in if every bound holds whichever of the pending adds commit.
Only the shard's half exists. The client has no call for it yet, so **nothing is measured.**

**The problem.** Replans that book on four hot vessels ran at 434 a second, since an exclusive lock is held for two rounds.

**Options.**

| | |
|---|---|
| Check each pending add's bounds in turn | It costs as much as there are adds, on the one object that has many. The lowest value that each can bear is fixed when it is let in, so a sorted set of those gives the answer at once. |
| An escrow on the whole object | Readers of one field had left adders to another a twentieth of their rate. So shared locks now say which long they read, and only that field's readers and writers meet its adds. |
| Several adds to one field in one escrow | A transaction's second add could wait for its own first. Such an object is locked exclusively, and a client should fold its adds into one. |
| Let a sum wrap, as the plain `ADD` does | Then no interval holds the field's possible values. A sum that a long can't hold is out of bounds. |

The plain `ADD` returns the old value, so it is a reader, and waits. A prepared change of an object's shape waits for all of its adds, since its image would undo them.

**It waits more often than it must.** It knows only the lowest and highest possible values. An add whose narrow bounds lie between all the possible sums waits, and is refused afterwards.

**Tests.** `EscrowTest` checks each add against one serial number at its commit point. The fuzzer's model tries every subset of the pending adds, in exact arithmetic.

**Left for the client.** `OUT_OF_BOUNDS` is a read of the field, so it counts only if the transaction's other reads validate (X8). A plain read that keeps meeting adds should claim the object, as a plain write does.
