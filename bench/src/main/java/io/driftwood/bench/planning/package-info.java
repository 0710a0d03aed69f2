/**
 * The planning service under load. The data, the load and the audit are the same for every system, which they see as a
 * {@link io.driftwood.bench.planning.PlanningStore}.
 */
package io.driftwood.bench.planning;
