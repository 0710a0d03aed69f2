# Adds within bounds

**Decision.** A participant that only adds to an object puts each add in an escrow for its field (X10). An add is let in if every bound holds whichever of the pending adds commit.
The call is `tx.add`. With 1 ms each way, [one vessel takes over 14,000 commits a second](booking-replan.md), where a read and a write took 56.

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

## The client's half

**A refusal is a reading.** "The vessel is full" must have been so at an instant when all else that the body read was so too.

| option | |
|---|---|
| Believe it | An order that is booked twice at once is told that there is no room, when its own booking has the room. The planted bug `full-vessel-believed` |
| Validate the other readings afterwards | They may have changed and changed back (`bounds-not-proved`) |
| Read the field, and validate that too | It must wait for all pending adds, on the very vessel that has most |
| Validate with an add of nothing, within the opposite bounds | It fails on an older record that lacks the field, and is always logged |
| **The same as a guard, `EXPECT_WITHIN`** | It waits only if pending adds could change the answer |

**Four things would each have made adders exclude each other again,** and were changed:

- A claim was to read or to write, so one reader's claim sent every adder to the queue, for a turn each. Now it names the longs that it reads and adds to.
- A typed write checks its object's type, which took a shared lock. A type never changes, so that takes none.
- A write to a field that a later version has added comes with a `GROW`, which locked the object even if it changed nothing.
- To read two longs of an object locked them all.

**A read claims** only when it meets one lock's holder after another. One that waits for a single holder would gain nothing by it.

**Left.** A lock that is not an add's is still on the whole object. So a reader of one field can wait for, or lose to, a prepared write of another, though it never fails to validate because of it.
