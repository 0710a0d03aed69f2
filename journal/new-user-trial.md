# A new user's trial

**Decision.** Refuse a wrong type when a collection is opened, find keys by how they begin, and read a distant mutable value in a transaction. The rest of what stood in the way was a message or a document.

Driftwood was tried independently, as a Java developer who knows Hazelcast would, from README.md, docs/ and the released jars' Javadoc alone.

## What was tried

A theatre's box office, in plain Java with Maven: maps of shows, patrons and bookings, an index by patron, a sorted map of seats, a codec and a watch. A booking is one transaction over all four maps.
An audit, in one transaction that ran beside the load, compared the seats taken, each show's count, the money and the index. It compiled at the first attempt, and **no audit found a difference**.

| | what happened |
|---|---|
| embedded: a node stopped, paused or killed, and the program expired, with 16 threads | only the expiry failed any call: 16, one for each thread. A cancelled booking was freed |
| two copies started at once on an empty `cluster up` | they shared the maps |
| a second version, which renamed a type and a field, and added, widened and retired fields, beside the first | both served. With `@Retired` left out, the error gave the line to write |
| both evicted while serving | 16 calls failed in each, and they went on. None of the 21 bookings that failed had been made. The watches ended at the latest value |
| 64 threads on two shows | 200 calls a second, and none refused |
| 400 threads on two shows | 110 a second, and a quarter refused |
| about 60 mistakes, made on purpose | most had a message that said what to do |

The machine was crowded: one load gave 50 calls a second, and a little later 360. So the rates say only that hot objects are slow. The Spring starter, channels and TLS were not tried.

## What stood in the way

| | now |
|---|---|
| A map opened with another record took writes, which broke every other program's stream | `open` refuses. It takes a wider or narrower type, so that a record can grow into a sealed interface |
| A map of `String` to `String` opened, took its name, and failed at the first `put` | `open` refuses first, and says to wrap it in a record |
| All the seats of a show took two made-up keys, with `'\0'` and `Integer.MIN_VALUE` | `Range.withFirst`, and `Range.startingWith` for strings |
| Seeds joined by commas, as `cluster up` prints them, were one host, and failed after 30 s | they are split |
| No document mentioned `mayHaveTakenEffect`, and an expiry's message was the same either way | both say so |
| "expected a A, but ... is a A", from a schema that lacked the type; "in use: CLAIMED" | plain words |
| An `update` inside a transaction's body stayed when the body threw | documented |
| `update` on a map left a handle of the value showing the old one | documented |

## A distant value

The trial did not meet this [bug](bugs.md#a-plain-get-showed-a-value-as-it-was-after-it-had-left), but it was mended with the rest. Two ways were weighed, and neither was timed.

- **Always read a distant mutable value in a transaction.** It is exact, and so was chosen. But it takes shared locks, which are writes, and a part of every sorted map's values is distant.
- **Read the key again**, and use a transaction only if it has changed. That is one more read, and came first (`cb205526`). It misses an object that leaves, is changed and returns, all between the two looks. A version in each leaf would close that.

## Not mended

- Values must be records, and a value with an index must be `@Immutable`, so it can't be both indexed and changed in place.
- Nothing detects a scope's call inside a transaction's body.
- A key's record can't be widened or added to. Enums in keys sort by name.
- A handle made in a transaction can't be an index's key in that transaction, and the message does not mention the index.
- A closed map's error speaks of a scope. A list with no name does not remember its type.
- Under heavy contention less gets done than under light.
