# A new user's trial

**Decision.** Refuse a wrong type when a collection is opened, find keys by how they begin, and read a distant mutable value in a transaction. The rest of what stood in the way was a message or a document.

Driftwood was tried independently, as a Java developer who knows Hazelcast would, from README.md, docs/ and the released jars' Javadoc alone.

[A second trial](#a-second-trial-a-planning-service) made an import say whether it changes mutable values or replaces them.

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

## A second trial: a planning service

Commit `2ded6fbb` was tried as a new user would, from README.md, docs/ and CHANGELOG.md alone, as a Maven project outside the checkout against the unpacked release.
It kept 20,000 orders in a map with four indexes, and mutable voyages in a sorted map. A replan chose a voyage by `peek`, booked it by `add` and sent an event. An optimiser used `expect`,
a report on a view compared the orders' slots with the voyages' bookings, and a Python script read both. A test used the embedded cluster, and killed a node.
The local cluster was then grown from three nodes to four, spread, exported, imported, backed up and restored. A bad deploy put 197 orders on the wrong voyages, and all were mended by the manual's steps.

The service compiled at the second attempt. TLS, Spring, systemd, Kubernetes, an upgrade and a salvage were not tried.

| What stood in the way | Now |
|---|---|
| **An export of the voyages was imported again, and the bookings stopped adding up:** 4,343 slots in orders, and 4,790 booked. Each key had got a new object, and the plans pointed to the old ones. The manual said both "each value is a new object" and that a line "changes only that" | A map that has mutable values needs `--in-place` or `--replace` |
| Of 59 respellings of an import's file, none was misread. `2027-01-09 08:30:00Z` and an offset of `+0000` were refused | They are taken. A time with no offset, and `01/02/2027`, are still refused by name |
| "key LF-1 of 1:128:1 was not as the transaction expected" | It names the map |
| `cluster up --port` on a restored directory said "start it as it was", and advised a `cluster down --wipe` that would have wiped the default directory instead | It gives the seeds, and the directory |
| Nothing said how to grow a local cluster | The refusal of a second `cluster up` does, and so does Getting started |
| "Give its first parts" did not say how to scan the record keys that begin with one, and `--prefix` only refused | Both say to give it as both bounds |
| `top` showed peeks of a counter as `(read whole)`, and the cure for that was `tx.get(handle, field)` | Lock waits have a row of their own, with `estimateAll` |
| `scope.lease` throws `InterruptedException` | Documented |

### Importing mutable values

| Option | Why not, or why |
|---|---|
| Warn afterwards | The damage is done, and no command can undo it. |
| Always set the fields in place | It is what a person who mends one price means. But two keys that share an object would not get their own values, and it gives up the speed of a load. |
| Refuse only a line whose key exists | It takes a read for each line, and stops half-way through a file. |
| Refuse at the start, unless the map is empty or the command says which | Chosen. Immutable values need no option, since nothing can change them in place. |

`--in-place` makes a transaction of each line, in order. In one run on four crowded cores, 3,000 lines took 12.7 s that way, and 4.0 s with `--replace`, the start of the command included.
It is meant for small changes, so the lines are not batched.

### Left as it was

- A failed expectation says neither what was expected nor what was found.
- When a local cluster grows, its view server moves to the next free ports, and `--memory` is not remembered.
- A program that is given a view server's address as its seed waits 30 s, and hears only that no cluster answered. The reverse mistake is named.
- A command for a local cluster that is down waits 10 s, and says that it did not answer in time.
- `top` showed a program losing 14% of its attempts, and no conflict, probably because ten objects with lock waits had filled the table.
- `get MAP` lists the indexes among the header's raw fields. `scan` takes the map as an argument, while `export` and `import` take `--map`.
