# Indexes are data

**Decision.** An entry's keys follow from its stored bytes and a path in the map's header. No code of the program's runs to make them. Lambdas are refused, and all that checked them is deleted, with the scan at `open`.
The header also says which form of entry an index has, so a later form needs no second change of the declaration. `KeyPath`, `IndexDeclaration` and `IndexUpkeep` have the details.

## The problem

Eight open bugs had one cause. Each program brought its own function, and read the value in its own way, so two programs could give one entry different keys.
Four of them gave wrong answers: [changed-index-misses-entries](bugs/changed-index-misses-entries.md), [lookalikes-hide-entry](bugs/lookalikes-hide-entry.md), [mixture-mark-spares-the-ends](bugs/mixture-mark-spares-the-ends.md) and [equal-records-hide-entry](bugs/equal-records-hide-entry.md).
The other four came from the patches, which called the function on values that other versions might read, and left marks in the header. The first bug's file proves that no check can be complete.
And `open` read the whole map for each such index, which took 107 s at a million entries.

## Options

| option | |
|---|---|
| More trials and marks | Each one so far had bred a bug. The last was undone in `f6fdcc9e` |
| Entries that store their keys, with a version that owns the function | Removal is then exact. But a search still misses if somebody forgets to raise the version, and it needs a new leaf format or a reverse tree. Not built |
| A path with functions, such as `lower(name)` | Each is a stored format, whose result may depend on the JVM's Unicode tables. Not built |
| **A path of stored components** | Accessors had worked so since [building-indexes.md](building-indexes.md), with no such bug. FoundationDB's Record Layer has the same five operators |

Users lose lambdas, and keys through a `Codec`. A computed key becomes a component, which `Index.derived` guards: without that, an older writer that changed `grams` to 5000 passed on `kilos = 1`.

## The stored declaration

`port from origin by String` stays as it was, since the last release keeps such an index up, and nobody should have to rebuild it. All else is `FORM:PATH`, as in `terminal from values:legs[].from|legs[].to by String`.

- The first plan was the bare path. But `@HeapName` allows dots, so `from a.b` already means a component. No name has a colon.
- The last release takes any text that does not begin with `?` for a component, misses it, and so refuses every write. This release refuses a form that it does not know, and neither searches nor replaces it.
- `values` is the only form so far: an entry points to the map's value. [Entries that hold only keys](cheaper-indexes.md) came next, as `keys:`. They need only that word, since older writers refuse it, and `values` indexes stay valid. If they ship in the same release, a legacy index is rebuilt once, straight into that form.

## The upgrade

Under protocol 10 an old program that reopens a map would rebuild a dropped lambda, and block the new writers. So nothing is replaced before protocol 11, which keeps such programs out. Until then a declared path keeps the legacy index of its name in the old form, and a new path is stored in that form too: to refuse it would stop a service that makes maps as it runs.
That is the one guess left, and the last release made it too. Each hit of a legacy index is checked against the stored bytes, and a write checks the keys that it removes. A missing entry can't be seen.

The successor has the same name and a number of its own, and is ready before the drop begins. Three things that the plan lacked:

- A search that was under way failed when it met a dropped leaf, which is a stop. It now goes on in the successor from the key that it had reached.
- A value's keys counted twice against the limit of 2,048, so a value with 1,025 stopped the build. The two indexes now count once. A write that replaces such a value meanwhile may be too large for one commit, but a removal is not.
- Programs that opened the map before `finish-upgrade` keep trusting their path until some program opens it again. To stop them would be an outage.

## After a salvage

The scan also guarded indexes from before a loss. Those are now never searched, and `open` replaces them in the same way. If the map itself has lost a part, the build fails, the map still opens, and its searches throw.

The plan was to ask `mayBeFromBeforeALoss`. That is true of *every* object in a cluster that was converted or restored after a loss, so each `open` would have rebuilt the index, until the 64 numbers were gone. Only converted indexes can't be dated by their ids, and those are the ones with no `from`.

## Smaller decisions

- A record that lacks a path's component is refused, and not indexed under no key. It may gain the component later, and its stored values would then read as having a key that the index lacks.
- `open` checks a path by following it through a specimen, which has the heap's types and no values. So the check and the keys are one piece of code.
- A `Double` search of a `Float` index is refused. To answer it took the accessor, and a sort of the ties.
- A null part of a key's record now always means no key. It used to be refused if the writer's own record had that part, which made the outcome depend on the writer.
- `find` takes an index that the map was not opened with. That replaces what was left of `withoutBuilding`.

## Tests

`IndexPropertyTest` has three versions write, build, drop and search at random, and compares every search with a filter over what is stored. `IndexUpgradeTest` takes a lambda, an `ofEach` and an accessor that was stored as a lambda through an upgrade, with the release's own nodes and client.
