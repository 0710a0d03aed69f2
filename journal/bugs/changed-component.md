# changed-component: a writer that had not declared an index gave it wrong keys

**Status.** Fixed, before any release had it.

**Found by** reading the code, independently of its author.

**How it showed.** A new version of a program added an index on `Order::status`, and a constructor that put the status in upper case. The old version, which was still running,
put an order with the status `open`. A search for `OPEN` missed it, though the new version read it as `OPEN`. The new version could not remove that entry, nor the old one an entry that the build had indexed.

**Cause.** Writers [keep up an index on an accessor](../building-indexes.md) without declaring it, by calling their own record's accessor. That is another function if
either record changes the component, and the old program never agreed that it was the same.

**Fix.** `StoredComponents` reads the record's class file. The heap remembers the component, and a program keeps the index unasked, only if constructor and accessor pass the value through.
Otherwise the index counts as a lambda's, and writers must declare it.

| option | |
|---|---|
| Index the stored field | A search for a default that the constructor gives to older values would find none of them |
| Reflection | It can't tell a constructor that only checks from one that changes, nor a written accessor from a generated one |
| Compare each key with the stored field | The builder may never meet a value that its constructor changes |
| **The class file** | It adds ASM to the client, which runs on Java 17 and so lacks the JDK's own reader. A class that ASM is too old to read counts as changing its components |

**Tests.** `AddedIndexTest.aWriterWhoseRecordWouldGiveOtherKeysIsRefused`, and `StoredComponentsTest`.
