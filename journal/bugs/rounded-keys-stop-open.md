# rounded-keys-stop-open: a program whose floats gave an entry other keys could not open the map

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** Two floats were widened in two versions, and a lambda compared them. Once an entry's keys depended on the middle version's mixture, its `open` threw `DeclarationException`. The last release opened the map, and the manual says that only searches throw.

**Cause.** The check at `open` took the other keys for a sign of a changed function.

**Fix.** If the check fails, and the header's [marks](two-widened-floats-hide-entry.md) stop this program's searches, it checks again. It then passes over the values that it reads rounded and whose keys depend on that. To skip the whole check would have let a changed function write to the index.

**Tests.** `OlderViewsTest.aVersionWhoseSearchesAreRefusedStillOpensTheMapUnlessItsFunctionHasChanged` fails without the fix. The case that first showed it passes on real processes.

**Cost.** Such a program makes part of the check twice. `open` still throws where no mark, or no rounding that the program tries, explains the keys, since that looks just like a changed function.
