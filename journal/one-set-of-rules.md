# One set of rules for values

**Decision.** `Structure` merges and compares values for every writer. It is built from a program's classes, or from the heap's declarations, and takes a value that
leaves components out. The heap notes widths and retirements, so that tools need not guess them.

## The problem

Java's records had `Structure`. Imports and Python had `PlainMerge`, which was meant to have the same rules, and did not. It
[changed a record for another](bugs/partial-write-changes-record.md), and knew nothing of [codecs](bugs/import-invents-coded-value.md),
[retirements](bugs/retired-component-blocks-python.md), [widths](bugs/widened-makes-other-field-unreadable.md) or zones. Java's `expect` had a third equality,
[the program's own](bugs/expect-lets-older-program-undo-a-write.md). None of the options below was timed. They were decided by what they get wrong.

## Merging

`Components`, `Choice` and `Entries` work on a `KnownRecord`, which is what a writer knows of a record. A classless value that is whole becomes an ordinary plain value, and
takes Java's very path. Any other is a `Partial`, as is each collection above it, so Java's writes pay one `instanceof`.

| Question | Chosen | Not chosen |
|---|---|---|
| Which stored element a partial one is | A hash by the components that it gives, with a table for each set of those | One hash, as for Java: each element of one list may leave out something else. A search from where the last was found, which [was too slow](bugs/python-list-edit-is-cubic.md) |
| A value with no `@type`, over another record | It is read as the place's first record, and its components move by name | Reading it as every candidate, which is exponential in a tree. Reading it in the merge, which may be on the client's loop, while finding a handle blocks |
| A named value that is not whole, over another record | Refused if it would drop data, unless its writer has said with `@knows` that it knows all of that | Always refusing: an older dataclass could never go from one state to the next, as an older Java record can |

## The heap's notes

They are one line with no name, which release 0.2.0 skips and keeps. To rewrite a field's type would make older programs' `declare` throw.

- **A width is noted even if it is the first.** With a note that a component is new, that tells "never widened" from "widened under 0.2.0".
- **Only a component that was first declared with notes is rounded.** At first any note was enough. But after an upgrade, a program with a `float` may declare before one that widened it under 0.2.0, and
  tools would then have cut every `double` in silence. For the same reason `widened` counts for such a record until a widening of it is noted. An older `float` still keeps a double's digits, which Java reads rounded.
- **A note never stops a program from starting.** A full heap, or a full registry, does without.
- **A tool's reading can be older than a widening.** It reads again before it refuses a number, and when it meets more digits than it expects. It also does before it rounds one, if its
  reading is over a second old. So for a second after a deploy, a new number may still be rounded, as an older Java program's would be.
- A note can't be taken back. After a rollback, tools still take the wider number, which the older program can't read.

## Comparing

`expect` flattens what it finds and what it was given, and `Structure.matches` walks both. A record that was read is compared as a whole.

- To compare with the stored bytes was the first plan. But a constructor may change what it reads, and a set shows one of several lookalikes, so a value would not match itself.
- Codecs were at first compared by their values' `equals`, since equal values may have different bytes. That loses an update if `equals` looks only at an id. So a coded value remembers that it was read,
  and is then compared by its bytes, unless its codec can't repeat them. For one that was constructed, other bytes may be another order or another value, and only `equals` can say.

## Cost

These are rough figures, from four shared cores, against release 0.2.0 in turn.

| | 0.2.0 | now |
|---|---|---|
| `import` of 60,000 small records, three runs | 9.2 to 10.9 s | 8.4 to 11.3 s |
| Their `export` | 5.4 to 6.8 s | 4.9 to 6.6 s |
| `import` of 3,000 with a list, a set and a map of 100 each | 5.8 to 6.7 s | 5.7 to 6.3 s |
| Their `export` | 3.4 to 3.5 s | 3.3 to 3.9 s |
| Decoding a record with one coded value, best of five | 0.4 µs | 1.8 µs |
| With 100 | 7 µs | 64 µs |

The last two are the weak reference that tells a coded value which was read. `ReadRecords` is cheaper, but would grow without end for a codec that gives the same object each time, as `Currency` does.

## The test

`ValueRulesTest` edits a model's order, and gives each writer the part of the result that it knows. So the model has no merge of its own to get wrong. It was written after the merge, and then run on
the code before it, where all of 12 seeds failed: by the coded value, the lifted limit, a repeated element and a float's digits. On the new code it found one more: a value with no `@type` was
refused over a record that had been first declared with the wider number.

## Still written twice

`Slot.store` and `PlainField.store` each put a value in an object's fields. The first is the hot path, and boxes nothing. `Rewrites` and `PlainRecord` each inherit an object's own fields.
