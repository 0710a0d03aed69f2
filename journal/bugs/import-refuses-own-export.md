# import-refuses-own-export: an import stopped at a sound line, once it had met some 15,000 regular keys

**Status.** Fixed in 0.3.0.

**Found by** an independent check at `6d3f2db9`, of Python and JSON.

**How it showed.** Keys such as `terminal-hull/012/007/019` in `Map` components stopped it with "suspect a DoS attack".

**Cause.** Jackson keeps a table of members' names, and throws when its hash crowds. Here names are data.

**Fix.** The table is told to grow or start again instead. The proposed fix, to turn it off, makes Jackson read through a `Reader`, which takes bad UTF-8 for U+FFFD. A strict `Reader` would fail a whole buffer, with the good lines in it.

**Tests.** `OddInputTest.anImportTakesAnyNumberOfRegularNames`.

**Cost.** None.
