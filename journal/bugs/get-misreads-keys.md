# get-misreads-keys: `get` showed another key's value

**Status.** Fixed.

**Found by** trying the product as a new user would.

**How it showed.** `get notes @desk` looked up the words in the file `desk`, and `@@desk` the key `@desk`. With no locale, as under cron, `Göteborg` was said not to be there.
Reading for more of the kind found that a root named `12:30:15` was taken for a reference, and that a UUID with too long a group lost its first digits.

**Cause.** picocli expands `@file` unless it is told not to. The JVM decodes arguments by the locale, and replaces what it can't. `UUID.fromString` is lenient.

**Fix.** No command expands `@`. The launcher sets a UTF-8 locale where the locale is ASCII, and an argument that still can't be decoded is refused. A name that is
both a root's and a reference needs `--root` or `--ref`. A UUID must be written in full.

**Tests.** `GetKeysTest` and `ArgumentsTest`.

**Cost.** `get REF` joins as a program to look for such a root. If nobody can join it waits 10 s, says so, and shows the object.
