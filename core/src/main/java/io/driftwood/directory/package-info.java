/**
 * The directory: group 0's replicated state (the map, the programs and the cycle numbers), and all that its leader, the
 * coordinator, does apart from running cycles. It is never on a request's path (R7).
 *
 * <p>{@link io.driftwood.directory.Directory} is the state machine, and {@code Leadership} is one term of leading it.
 * {@code Census} keeps what the nodes report, and {@code Planner} turns a map and a census into the next map.
 */
package io.driftwood.directory;
