# operations-13: `cluster up` and `down` said what was not so, and `--dir` was ignored

**Status.** Fixed.

**Found by** review.

**How it showed.** `up` on a running cluster's ports said "Started". `down` missed the nodes after a deleted one. `DRIFTWOOD_SEEDS` overrode `--dir`, so a
command reached another cluster.

**Cause.** A local cluster knew its nodes only by address, and counted its directories up to the first gap. The environment was the default of `--seeds`.

**Fix.** `up` refuses ports that are taken, and asks each node for its cluster's name. Every node's directory is listed. `--dir` overrides the environment, and
can't be given with `--seeds`.

**Tests.** `FoundingTest`.
On real nodes, the script that found it showed the bug on the old build, and passed on the new, once each.

**Cost.** None.
