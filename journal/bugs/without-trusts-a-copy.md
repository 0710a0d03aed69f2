# without-trusts-a-copy: convert counted an old copy as a whole voter

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** Nodes 1 and 2 confirmed writes while node 3 was down. Node 1 was put back from a copy, and node 2 was named with `--without`. The conversion succeeded, and the writes were gone.

**Cause.** The reader compared the seal's list of files, but not its origin, and ignored the file `copied`.

**Fix.** A survey says whether its directory is a copy, by the test that a node uses. In a conversion in place, such a voter counts as lost. A backup is meant to be a copy, and is exempt.
A copy that has no seal, as that of a killed node or of format 2 or 3, shows no more to `convert` than it did to its release.

**Tests.** `CopyChoiceTest.soDoesADirectoryThatWasPutBackFromACopy` and `ConversionStepsTest.aCopyDoesNotStandInForAMissingNode`.

**Cost.** A copy of a whole cluster is no longer converted in place, unless its seals are deleted. `convert backup` takes it.
