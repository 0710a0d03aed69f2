# several-deadlines: a call on one key of a collection could take several deadlines

**Status.** Fixed.

**Found by** the outside check, once it timed these calls.

**How it showed.** With the map's shard paused for 3 s and the roots' shard down, a `get` with a deadline of 5 s was refused after 8.1 s. The documents allowed that, but promise 6 does not.

**Cause.** Each of a call's requests had the scope's whole deadline. [collections-21](collections-21.md) had added one or two to every call.

**Fix.** A call on one key or element runs in `Scope.forOneCall`, whose requests share one deadline. Calls that go through many pages keep one for each request.

**Tests.** `CollectionCallsTest.theStepsOfACallHaveOneDeadlineBetweenThem` fails without the fix.

**Cost.** A slow call that would have ended late is now refused, or unknown. So is one that must first split a leaf for each of thousands of index keys: at a round trip of 10 ms, a tester's `remove`
needed 176 s, and was refused every time at the default deadline. The API gains `forOneCall`.
