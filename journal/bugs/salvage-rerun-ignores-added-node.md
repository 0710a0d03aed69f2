# salvage-rerun-ignores-added-node: a salvage that was run again ignored an empty node with the old cluster's settings

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the fixes to views and salvages.

**How it showed.** Of three nodes, one was left out and a second died at the switch. An empty node was added as the manual says, and the command still said that only one node was left.

**Cause.** `Respondents` counted an empty node only under the cluster's present name, which was the new one by then.

**Fix.** A former name counts too.

**Test.** `RespondentsTest`.

**Cost.** None. The preview of such a run still has advice on converted and restored clusters, which does not apply to it.
