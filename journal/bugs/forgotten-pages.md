# forgotten-pages: after a rejoin, a list's `readAsync` on the client's loop threw for ever

**Status.** Fixed.

**Found by** a tester.

**How it showed.** A program called `findPages`, and then read a named list on the client's loop. Once it had expired and rejoined, each such read threw `IllegalStateException`.

**Cause.** The first call after a rejoin opens the list again, which blocks. The new program also knows no page.

**Fix.** On the loop, the call has the list opened and its pages found by a thread of its own, and goes on afterwards.

**Tests.** `CollectionCallsTest.andStillCanOnceTheClientHasRejoined` fails without the fix.

**Cost.** Those first calls wait for all the list's pages to be found, which is not counted in their deadline.
