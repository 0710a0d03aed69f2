# Declared types

**Decision.** `declare` refuses a type unless every value of it can be stored, and a stored value means the same to every JVM. Three reports led to a reading of all that `declare` accepts.

## What was accepted and did not work

| type or call | what happened | now |
|---|---|---|
| A sealed interface with an enum, at any depth | [The first write threw, and the mended type was refused](bugs/sealed-enum-fails-late.md) | refused |
| `Handle<SomeEnum>` | it could only ever be null | refused |
| A codec for a `Handle` or a `Ref` | the collector could not see it, and a `Handle` was read from a field that did not exist | refused |
| A class or component with a letter outside ASCII | `@HeapName` refused its name, so it could never be renamed | works |
| `@HeapName` on a component, before Kotlin 2.3 | it reached only the field, and was ignored | works |
| `set(leg, Field.of(Leg::hours), 5)` on a `double` | it compiles, and stored the bits of 5, which read as 2.5E-323. A `double` in a `long` did the reverse | refused |

To store an enum in a sealed interface was the other choice. It needs a new stored form, which paths, tools and merges would all have to learn, and `Handle<Reason>` could still not point to one. A record around it costs the user a line.

The line of an interface that an earlier release accepted is left as it is. To drop the enum from it would make that release's programs add it again, and be refused.

## Kotlin

Kotlin 2.1 and 2.3 both compile `Account::balance` as a serializable lambda that captures a `PropertyReference1`, which has the class and the name. But `{ property(it) * 2 }` compiles to the same signature, flags and kind of name. Only the bytecode differs.

A `Field` can mean nothing but a component, so it takes the captured property, and never calls the lambda. An index could be meant to compute its key, and would then find the wrong entries in silence. So indexes refuse both, and Kotlin names their paths by strings.
An overload that takes a `KProperty1` would be exact, but Java's compiler would then need Kotlin's library to resolve any call of `Field.of`. It was not built.

## Types that depend on the JVM

| what a JVM brings | where it could matter | finding |
|---|---|---|
| Zone rules | `ZonedDateTime` | [Comparisons and merges went wrong](bugs/new-zone-rules-stop-compare.md). It can't be a key |
| The list of zones | `ZonedDateTime`, `ZoneId` | one that is missing throws, and is named. Java can't make such a value |
| Locale, calendar | dates and times, the order of keys | ISO text or numbers, and keys sort by their bytes |
| Default charset | strings, names | always UTF-8 |
| The order of an enum's constants | values, keys | both are stored by name |
| Hash order | `Set`, `Map` | they are read in the stored order, merged as sets, and never compared by a shard |
| `Locale`, `Currency`, `Charset`, `URI` | | `declare` refuses them without a codec, and a shard never compares a codec's bytes |

For `ZonedDateTime`, a stored form without the offset would have made the bytes the same everywhere. But the stored texts would still need the second comparison, and the last release could not read the new ones.
Treating it as a widened number would have made every `set` read first, and barred it from batches, to keep an offset that no reader uses.
