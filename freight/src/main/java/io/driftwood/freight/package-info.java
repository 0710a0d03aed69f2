/**
 * A freight planner: an example of a program that keeps its objects in the heap, and the benchmark's workload. Start at
 * {@link io.driftwood.freight.ReplanTransaction}.
 *
 * <pre>
 * order book -> Order <-> Shipment <-> Route <-> three Legs -> Terminals
 *                            ^
 *                            +-> Hold
 * </pre>
 *
 * A replan builds six new objects and points the order at them. It deletes nothing. The old plan is a knot of cycles,
 * usually across nodes, that still points at its order, and the collector takes it away.
 *
 * <p>{@link io.driftwood.freight.BookingReplan} is a second kind, which keeps part of the old plan and books room on popular vessels.
 */
package io.driftwood.freight;
