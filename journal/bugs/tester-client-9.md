# tester-client-9: after an expiry, a read built a dropped index again

**Status.** Fixed.

**Found by** a tester, on real processes.

**How it showed.** A program dropped an index of a map that it had open, and later expired. Its next `get` took seconds, past its deadline, and other
programs could no longer write to the map.

**Cause.** A named map is opened again after an expiry, by the same steps as at first, which included building its indexes.

**Fix.** Only `open` builds.

**Tests.** `UnfinishedIndexTest.anExpiryBringsBackNoIndexThatWasDropped` fails without the fix.

**Cost.** None.
