# other-user-turns-anchors-off: another local user could leave a node with no anchors

**Status.** Fixed in 0.3.0.

**Found by** an independent reading of the code at `6d3f2db9`.

**How it showed.** A test made `driftwood-UID` a directory that is not private. The node kept no anchor, and only its log said so.

**Cause.** There was one name, and a node rightly trusts no directory that is not its user's alone.

**Fix.** It then makes `driftwood-UID-RANDOM`, and reads every directory of either form that is private to its user. Whoever fills the tmpfs can still keep a new anchor out, but `status` says so, and the node keeps trying.

**Test.** `AnchorFilesTest.aDirectoryThatOthersCanEnterIsNeitherReadNorWritten`.

**Cost.** A listing of the tmpfs at each start.
