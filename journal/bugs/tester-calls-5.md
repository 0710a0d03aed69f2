# tester-calls-5: a list's `set` on the client's loop threw after a second's rest

**Status.** Fixed.

**Found by** a tester.

**How it showed.** In an asynchronous transaction it worked while the list was busy, and threw `IllegalStateException` after a rest.

**Cause.** The first call after a rest waited for a look at the collection's root ([collections-21](collections-21.md)), even on the loop.

**Fix.** A call in a transaction no longer looks at the root: the commit does.

**Tests.** `DeletedCollectionTest.aCallThatNeedsNoAnswer...` fails without it.

**Cost.** None beyond that of collections-21.
