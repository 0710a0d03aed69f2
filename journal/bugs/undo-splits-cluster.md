# undo-splits-cluster: undo took some directories back, and left the rest

**Status.** Fixed.

**Found by** an independent check, on real processes.

**How it showed.** The old files had been deleted on two nodes of four. `convert undo --dir` took the other two back, and succeeded. Neither release could then run the cluster.

**Cause.** `undo` changed each directory before it had looked at the rest, and took one that can never go back for one that had gone back already.

**Fix.** It looks at all of them first. If one is in the current format and its old files are missing, or differ from their seal, it changes nothing, unless `--without` names that node.
It fails for a single such directory too. A second `undo` could also stop halfway, at a `format-8.undone` of the first, so that now gets a number. Other loops' reserves are moved too.

On several machines each `undo` sees only its own directory, so the operator must still check the others first.

**Tests.** In `ConversionStepsTest`: `noDirectoryGoesBackUnlessAllCanOrTheRestAreNamed`, `afterAnyChangeItCanBeUndone` and `goingBackTakesEveryLoopsReserveAway`.

**Cost.** A node that was started empty must be named.
