/** The real nodes and clients under the replan, with a cost for all their work, to measure latency and overload. */
package io.driftwood.simulator.timing;
