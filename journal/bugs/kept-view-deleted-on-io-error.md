# kept-view-deleted-on-io-error: one I/O error made the view server delete a kept view

**Status.** Fixed in 0.3.0.

**Found by** an independent check of real processes at `6d3f2db9`.

**How it showed.** One `access` of a shard's file failed with EIO. The server called the backup partial, and deleted the view that was kept for an undo, though every file was sound.

**Cause.** Two mistakes. `Files.exists` answers false after any error. And the shelf ended every damaged view, kept or not.

**Fix.** `FileChecks` throws unless the system has said whether the file is there, and replaces `Files.exists` and its kin in every module but torture. The same mistake could hide the marker of a copied disk,
the file `kept`, or a local node's process id. A kept view that can't be loaded now stays, is refused with the reason, and is tried afresh by each reader. A damaged view that is not kept still ends.

A check of the fix found that a kept view with a bad manifest was passed over at a restart, so that `asOf` gave an earlier one. It now keeps its place, and is refused until it is mended and the server restarted.

**What needed care.** A path through a plain file fails with a bare `FileSystemException`, and is absent all the same, so the parent is asked. Searches of directories that the user never named, for a
mistyped data directory or a local cluster, pass over those of other users.

**Test.** `FileChecksTest`, `ViewsTest.aKeptViewThatCannotBeReadStaysUntilItIsMended`, and `ArchitectureTest.noErrorIsTakenForAMissingFile`, which forbids the lenient calls.

**Cost.** A command now fails on a directory that it may not enter, where it used to see none.
