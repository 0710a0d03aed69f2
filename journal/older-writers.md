# An older program keeps what a newer one has stored

**Decision.** A write that replaces a value is merged with it. What the writer's record has no place for is kept, and where that cannot be done
the write is refused. The merge is in the client (`Rewrites`, `Structure`), and one guard on the shard keeps the common put at one round trip.

## The problem

A newer program added a field and a handle to a record. An older one, still running, called `map.update`. Its write was confirmed, both fields were
gone, and the collector rightly freed what the handle had pointed to. The manual said so, which helps nobody in the middle of a rolling deploy. The same held for
`put`, for setting a nested record or a collection of them, and for a `float` that had been widened.

## Options

None of these was timed. They were decided by what they get wrong, and by counting round trips.

| option | why not, or why |
|---|---|
| Carry unknown fields inside the Java record, as Protocol Buffers does | A record has no hidden state, and a program makes its changed copy with the constructor |
| Refuse every write of a program whose records are out of date | It stops a rolling deploy. And a running program cannot know that it is out of date: a lease on the registry would make a right answer depend on time, and the registry does not record a widening at all |
| Merge only in `update` | `get` and then `put` is the commonest way to write back |
| Make every `put` a transaction | Two round trips for one, and blind puts of a hot key would conflict |
| Swap first, and put back what turns out to have been lost | A crash in between loses it |
| **Merge with the old value, and let the shard say when there is nothing to merge** | Chosen. `EXPECT_ENTRY_FITS` passes if the key is absent, or its value has the writer's type and no more fields |

## What it costs

| call | round trips before | now |
|---|---|---|
| `put` of a flat record, in a scope | 1 | 1. If the old value is on another shard, or newer, 4 or 5 |
| `put` of a record that holds another, or a `float` | 1 | 2 for a new key, and 3 to replace |
| `set` of such a field | 1 | 2, and it can now lose a race and run again |
| `update`, and any transaction that has read what it writes | 2 | 2. The attempt remembers what it read |
| the replan | | unchanged: it sets handles, and makes new objects |

Nor can a shard see a value that a split has left on another, and a newer program may have grown that one through its handle. So the first put over such a value
is a transaction, after which the value is beside its key. `MapsTest` had counted one request for those too, and now counts it only for the others.

A shard cannot see into nested values, which is why those need the read. A stamp of the writer's version in each object would spare it, but objects of
the release have none, and a row of its own would move every later field.

## Where the line is

- **A list's elements have no names.** One that the writer left as it read it is recognised, wherever it has moved. To merge a changed one with whatever had its index would hang
  one cargo's permit on another when a queue moves up, which is a wrong answer. So that write is refused.
- **A key, or a field, is a name.** So a `put` of a wholly different cargo under the same key keeps the old one's unknown fields, as an SQL upsert keeps the columns that it
  does not name. To be rid of them, remove the key first.
- **A new object is new.** `create`, and then pointing a field, a root or an element at it, lets the old object go, as `remove` does. I tried to design a refusal for this
  ("the attempt read something with unknown fields, made another of its type, and overwrote a link to the first"). That is also exactly a replan, and a push onto a linked list. An older planner
  would be refused for every order that a newer one had touched, with no way round. So there is `createInPlaceOf`, and a list's `update`, for a program that means a copy.
- **An enum's constant, or a whole number, that the writer cannot read** fails the read, so it is never written back. A blind write of that very field replaces it, as it was asked to.

## A record that is stored somewhere else

A merge with the value that is replaced does nothing for a message that is passed on, or a value that moves to another key: [older-copy](bugs/older-copy.md). These were not timed either.

| option | why not, or why |
|---|---|
| Tell programs to use `Message.asDraft`, and to move values by their handles | The natural code still loses data, with no error |
| Refuse to acknowledge or remove what has more than the program knows of | It covers even a changed copy, but it stops every older consumer during a deploy |
| Have each transaction remember what it has decoded | It misses the calls on a scope, and the code that flattens a nested record knows of no transaction |
| **A weak table by identity for each record class, of only those records that had more** | Chosen. Every route ends in `RecordLayout.draft` or `RecordShape.flatten`, so two places cover them all |

- **What is written can now have a rest of its own,** which the merge had never met. Unchanged, it would have appended the stored rest after the written one, and would not have recognised a whole element as the one that it was.
  Elements are now matched exactly first, and then by their looks. Otherwise two that look alike could both end with the same permit.
- **The record's own rest wins over that of the value that it replaces.** The other way, a cargo that is moved onto a taken key would get another's permit. So a `get` and a later `put` of the same record write back the added fields
  as they were read, as they do the known ones, and as they would in the newer program.
- **The table holds no object of the heap by itself.** An origin's handles are those of the scope that read it, and a write is refused once that has closed. That is so even if the value that is replaced has the same handles, which used to pass.
- **The first table held its origins strongly,** and was swept only by the next use of the class. An idle program would have kept a closed client, and in the automatic scope the heap's objects. Now an origin with handles
  belongs to their client, whose loop drops it as it does automatic handles. What the table keeps until its next use is plain data.
- **An object and a nested record are not turned into each other.** The registry has the added fields' types, so it could be done, but their lists would have to be read, and a write does not block.
- **A changed copy that replaces nothing has only what it was given,** though the records nested in it keep theirs. Nothing tells it from a new value.
- **A nested record does not know which client read it.** If its rest has no handles, it goes along even to another cluster.
