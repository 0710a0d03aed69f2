# deleted-map-stays-while-open: a deleted map stays for as long as any program has it open and does not call it

**Status.** Fixed.

**Found by** an independent check of the collector, at `6d3f2db9`.

**How it shows.** A program has two named maps open. Another removes the root of one. All of its values stay stored until the first program calls it, or closes it. Lists are the same.

**Cause.** An open collection lets go only when a check of its root fails, and only its own calls make one.

**Fix.** Rule D5 (`OpenRoots`). Once a second the program sends the roots' shard one read, which expects up to 256 of its open roots, in turn. If that fails it is halved, until it is known which have gone. Those are let go of as after a failed call.

The proposal was to check when the count of recalls rises. That misses three cases. An idle program gets no reply. The count rises before the root changes, so the check can come too soon, and nothing rises afterwards. And a root whose delegation was denied changes with no recall.

**What ends each hold** that the library keeps for a program. An expiry or a close ends them all.

| What is held | Until |
|---|---|
| A scope's handles, and all that its committed transactions read | the scope closes. |
| A handle of the automatic scope | the JVM collects it |
| What an attempt has read | it fails. The next attempt keeps what it is to read ahead |
| The references in a request | it is resolved, even if its caller has given up |
| The result of a call whose outcome was unknown | its `outcome()` hands it to the scope, or the JVM collects that |
| A leased message and its channel | it is acknowledged or released, or its scope or transaction ends |
| An object that was redeemed for a caller who gave up | its ticket has been put back |
| The last value that a watch gave | it gives another, or is closed |
| Blanks | a commit uses them, or their pool has been idle for up to a minute |
| An open collection's header, its indexes' roots and a list's pages | it is closed, or seconds after its root has gone. After `ref()`, and if it has no name, only `close` |
| Up to 1,500 branches of each tree | they prove stale, make way for others, or go with their collection |
| A stream's pages | it has passed them, or is closed |

One hold outlasts its use: the emptied tree of a dropped index stays until the map is closed. It has no values.

**Tests.** `DeletedCollectionTest.oneThatNobodyCallsAnyMoreIsLetGoOfToo` and `soIsAListOfAnIdleProgramAmongHundredsThatStay`.

**Cost.** One small read a second from each program that has a named collection open, which `requestsSent` leaves out. A program with 2,560 of them takes ten seconds to notice. One that removes a root, and takes the `ref()` over a second later, may now be too late. The manual has always said to take it first.
