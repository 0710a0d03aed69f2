# Records that were read

**Decision.** One rule says where a component comes from that the writer lacks, in Java and in Python.

- A record that the program has **made** takes it from the value that it replaces.
- A record that the program has **read** brings its own. If the value that it replaces has another, the write is refused, unless the values only change places within that transaction.

Nothing remembers where a Java record was read, or what the program has written since. `Exchanges` has the rule.

## The problem

Release 0.2.0's manual says of a record that was read: "The write fails if it would replace other newer data". Its code failed only if the record lacked the component, so that swaps would work. A stale record so
[undid a newer write](bugs/java-read-record-undoes-newer-write.md). The first fix told a put-back from a move by places, in seven classes, with hooks in every collection. It
[still lost data](bugs/stale-record-passes-for-a-move.md), [refused undos](bugs/undo-refused-as-stale.md), and weakened the manual to fit.

Places can't be made whole. A message, a copy under another key, and an object that was read before it was put in a map can each be an earlier state of a value, and none was read where that value is.

## Options

None was timed. They were decided by what they get wrong.

| | What it gets wrong |
|---|---|
| A decoded handle remembers its holder | It closes only the case of a root or a field, and every read pays. Not built |
| The stored value's component always stays | A swap gives each record [the other's data](bugs/moved-record-inherits.md) |
| Allow it if this program has read what it replaces | A scan on another thread, or `update` itself, would let a stale record through |
| Allow it if this attempt read the record | It can't be stale, but a draft that is copied over an order still erases the order's hazard, against the manual. Nor does an undo by a peek pass |
| Always refuse | It is the manual's rule and the least code, but no swap of records works, nor any undo |
| Allow it if what is replaced is stored anywhere by the attempt | To keep the old value in a history, and then save a stale form, would pass |
| The same, by the newer components alone | If a newer program moves a flag from one order to another, two stale orders look like a swap |
| **Allow it if the whole values form rings, and no step is between lookalikes** | Chosen. What it refuses is below |

## What is refused that 0.2.0 stored, and why it must be

In each pair the heap's bytes, the record and the call are the same, so no client can tell the two apart. To store it loses a confirmed write in the first.

| A loss | What it can't be told from |
|---|---|
| An order is copied to a message or another key, a newer program changes its hazard, and the copy is stored over it | A move or a message that is meant to replace it, or the first half of a swap outside a transaction |
| A newer program clears the hazard, and a stale order is stored | A move over a value whose hazard was never set. They differ only if the value has no field for it, and then the move is stored. If the newer program declared first, every object has the field |
| A newer program exchanges the hazards of two lookalikes, and both are put back | A swap of those lookalikes. One whose records were read by the same attempt could be told, but every nested record would have to remember its attempt |

The manual of 0.2.0 says that the first and the third fail. It leaves open whether a zero is data.

An older program's copy used to drop added fields that were all empty, and with them the evidence of a clearing. It now keeps them.

## Python

An instance is changed in place, where Java constructs a copy. So one that has been changed, and goes under the key that it was read by, counts as made from then on. That is what 0.2.0's manual promises a `put`, and so is the same for an
unchanged one over a value that still looks like it. An unchanged one over a value that differs in both ways is an undo, or can't be told from one: to inherit would give it another thing's components, so it counts as read.
To know whether it has changed, an instance keeps its JSON as `marshal` bytes, and a put-back builds it again to compare. That replaced the notes of this program's own writes, which were made at the call, and missed dicts.

## What it does not do

- It does not cover the order of a list's lookalikes, which I first left as the writer gives it. That [moved a flag back](bugs/python-stale-list-undoes-moved-flag.md), so a record now knows when it was read, though still not where.
- A nested record's added components are compared without their types. So a set in another order counts as other data, until it is read again. An object's are compared by the heap's declarations.

## Cost

Counted, not timed. Reads make none of the objects that places took. A put of a record that has newer data reads the old value, and hashes both. If their added fields differ, the attempt reads the declarations once.
An object whose added fields are empty now keeps them, so an older program's `put` over it stays a transaction, where a later one became a single batch. Python copies each record that its class does not cover, and converts a put-back twice.

## The test

`TwoVersionsFuzzTest` has the rule in `ModelExchanges`, which says of every write that it must be stored or must be refused. After its random calls it shuffles values among cells. That found a swap which was refused for the lookalikes in its lists. The model of places allowed either outcome wherever a value had changed.
