# Records with no class, and Python

**Decision.** Tools open the ordinary `HeapMap` with a key codec that is made from its header, and with values that are
views on the way out and `PlainRecord`s on the way in. One JSON codec works from the heap's declarations. Python runs the
Java client as a child process, and has only numbers for its handles.

How Python converts values, and how it waits for answers, [have changed since](python-by-declaration.md).

## The problem

Looking through a map, or mending a few of its entries, took a Java program with the application's classes. Optimisers
are written in Python, and had no way in. `export --map` walked the tree by itself, printed keys as prose and nested
records as bare arrays, and could not be read back.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| How to write with no class | Five small hooks in `Schema` and `TypedTransaction`. Indexes, splits, loads and views' comparisons then came with no more code | Generating record classes, which needs a compiler, and again for each new declaration. A second map writer, which would repeat the hardest code that the client has |
| When to decode | After the read, on the tool's thread, which may block to read newer declarations | In `Schema.decode`, which may be on the client's loop |
| What a write leaves out | It is kept. A changed element of a list must be whole, or the write is refused | Demanding every component: each new one would break every Python program |
| A handle in a file | An id, which an import takes only if the key's value has that handle now | Making a handle from an id, which the collector's proof forbids |
| Types in Python | The gateway sends the declarations, and the JSON is that of the files | Tagged values, which would be a second dialect |
| Python's client | A child process | A native client, where a mistake in reporting roots frees live objects. JPype, where a prototype hung after a fork and scanned 11,000 to 19,000 rows a second |
| Threads | On both sides the thread that reads a message is the one that uses it | A reader thread on each side, which adds two wake-ups to a call. It was not measured |

## Surprises

- **The heap never hears that an `int` became a `long`.** It keeps a field's first declaration. So a tool can't tell a
  widened number from one that would make every Java read of its record throw. The user has to say, with `widened`.
- Python's times end at microseconds, and `Instant.now()` does not. A read and a write back would have cut them, so such a
  value remembers its text.
- Jackson's exact decimals turn `-0.0` into `0.0`.
- `load` keeps only the last entry for a key, so two lines that each gave a part of one value would have lost the first.
  An import ends its load at such a line.
- A comparison of views took two equal lists of handles for a change, since only a class said which fields were lists.
- The first test of a body that raises expected it to run again after one stale read. One read is always consistent, so
  the exception rightly came out. The test now reads two instants.

## Speed

The first scan gave 107,000 small rows a second, on eight cores of a busy machine. The threads' CPU times showed that
Python was the limit, with 9 to 10 µs for a row against 6 in the gateway. It looked up a plan and made five calls for
each record. Converting a page a component at a time, with `map` over columns, took that to 5 µs for dicts and from 13 to
7 for dataclasses. For records with 50 nested ones it went from 160 to 70, and from 275 to 97.

[The manual](../results/earlier-performance.md#python) has the figures, from one run on that machine. A small `get` takes
0.09 ms more than Java's, and a visit gives 156,000 rows a second, which meet the aims of 0.1 ms and 150,000. Nothing else does.

- A transaction's `begin`, each call and its `commit` are each a trip through the pipes. Beginning with the first call, and
  not waiting for writes that give nothing, would save some, but errors would then come late.
- A large record costs Python 70 µs of CPU to read, and the gateway 45. Rows as arrays, with no names, are the next thing to try.
- The gateway's compiler is busy for the first 8,000 calls or so, and the large transaction's 5.6 ms was not explained.
