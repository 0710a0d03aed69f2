# Ordinary types, and changing them

**Decision.** A component that is not one number, string or handle is stored as tagged bytes in one field, with its handles in a list object beside it. Layout stays by position, so
a component is renamed or retired with an annotation, and the error at `declare` says which. All of this is reasoning; only the sizes were measured.

## The problem

Somebody who knew Hazelcast tried 13 ordinary types in a record, and all were refused. Three legs needed a `HeapList` of 24 KiB. A field could be added, and nothing else changed.

## Where a value goes

| Option | Why not |
|---|---|
| Flatten nested records into their holder's rows | A nested record that gains a field would move all the fields after it. Collections don't fit at all |
| An object for each nested value | Every read becomes a graph, and an `Instant` costs an object |
| Bytes without tags, read by the declaration | Smallest. But a reader must know every version that may have written them, and tools must parse declarations |
| CBOR or MessagePack, from a library | The client would have to shade one for 14 tags, and handles, decimals and durations would be our own extensions in any case |
| **Our own tags, as in CBOR** | Chosen. `driftwood get` shows any value with no classes, and no bytes name a class, so there is nothing to attack |

A nested record with an int, a null, a boolean and a float takes 15 bytes. A value goes by way of a tree of plain JDK objects, which costs garbage. That keeps the format (`PlainValues`) apart from Java's types
(`ValueTypes`), and the primitives, strings and handles of the main job don't go that way.

**Handles inside values** must be seen by the collector, which knows only reference fields. They go into the same kind of immutable list object as a `List<Handle>`, and the bytes have their indexes. Any component that
mentions a nested record gets the reference field for that, at 8 bytes, even if it has no handles today. Otherwise adding a handle to a nested record would shift the fields of every record that holds it.

**Enums go by name**, since ordinals break when a constant is inserted. **A null string** is the one byte 0xFF, which no text is, so other strings are as before. Collections and `Optional` cannot be null,
because a field that an old object lacks must read as empty, and two kinds of nothing would need a byte in every object.

## Changing a record

Matching by name would let a component simply be deleted. But a `Field` and a `Fetch` could then not be constants, and a misspelt name would silently be a new, empty field. So positions stay, and `@Retired` holds a place, as `reserved` does in Protocol Buffers.

Widening needs no rewriting, because all whole numbers are stored alike, as are `float` and `double`. The heap remembers a field as it was *first* declared, and accepts anything as wide. So old programs still start
after a new one has, and one that meets a number too large for it gets an error, not the low bits. `long` cannot become `Long`: they lie in different rows.
