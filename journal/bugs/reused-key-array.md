# reused-key-array: a key was encoded after its call had returned

**Status.** Fixed.

**Found by** an independent check.

**How it showed.** A program filled one array with three keys in turn. Three watches showed the last key's value, and a range had only that key. After a rejoin, three confirmed `putAsync` calls from a callback left one entry.

**Cause.** A watch and a `Range` kept the caller's key. A call with a future encoded its key only once the map was open again, since a key's hash depends on the tree.

**Fix.** Every call encodes its keys first, and the hash is put in front of those bytes later. A `Range` encodes each bound by the bound's own class. To keep the tree's id across a rejoin would have saved a copy, but a cluster that goes back to before a map's migration gives the map another tree.

**Tests.** All three tests of `ReusedKeysTest` fail without the fix. The case that first showed it passes on real processes.

**Cost.** One more copy of each key. A bound that is too long is refused when the range is made, and not when it is used.
