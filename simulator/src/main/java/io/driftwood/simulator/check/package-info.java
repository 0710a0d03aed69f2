/** The judges: linearizability, the reachability oracle, and the reclamation of collection. */
package io.driftwood.simulator.check;
