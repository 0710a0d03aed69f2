# tester-calls-5: a list's `set` on the client's loop threw after a second's rest

**Status.** Fixed.

**Found by** a tester.

**How it showed.** In an asynchronous transaction it worked while the list was busy, and threw `IllegalStateException` after a rest.

**Cause.** The first call after a rest waited for a look at the collection's root ([collections-21](collections-21.md)), even on the loop.

**Fix.** On the loop it does not wait, as the calls that give futures do not.

**Tests.** `DeletedCollectionTest.aCallThatNeedsNoAnswer...` fails without it.

**Cost.** The API gains `Driftwood.isOnLoop`. On the loop, the first calls after a rest do not learn that the collection was deleted during it, which is part of collections-21.
