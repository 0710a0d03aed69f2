/** The judges: linearizability, the reachability oracle, and the promptness of collection. */
package io.driftwood.simulator.check;
