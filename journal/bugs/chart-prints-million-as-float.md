# chart-prints-million-as-float: the chart gave a node `1e+06`

**Status.** Fixed in 0.3.0.

**Found by** an independent check of the chart at `6d3f2db9`.

**How it showed.** The node exited.

**Cause.** Helm reads every number of a values file as a float, which `%v` prints so.

**Fix.** Numbers are printed as JSON.

**Test.** `test_a_large_number_reaches_the_node_as_it_was_written`.

**Cost.** None.
