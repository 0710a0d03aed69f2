# tester-tools-13: `drain` said that a node with a left-out copy held nothing

**Status.** Fixed.

**Found by** a tester, on real processes. It is [tester-tools-12](tester-tools-12.md) by the other way to retire a node.

**How it showed.** A stopped node had the only copy of writes that a forced recovery had left out. `drain` said that it held nothing, and `forget`
then gave those writes up without a word.

**Cause.** Both asked only whether a group needed the node.

**Fix.** One test, `holdsNothing`, also asks whether the map lists such a copy there. The node is then never `drained`, `drain` says why, and `forget`
refuses. Only `recover --gone` with `--accept-loss` forgets it.

**Tests.** `LeftOutCopiesTest.itsNodeIsNeverDrainedNorForgottenUnasked` fails without the fix. `ForcedApartTest` now forgets such nodes with `force`.

**Cost.** Procedure: `forget` no longer gives up a left-out copy.
