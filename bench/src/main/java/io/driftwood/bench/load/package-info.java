/**
 * Many planner processes under one open-loop load. A {@link io.driftwood.bench.load.LoadDriver} gives the orders, and each
 * process is a {@link io.driftwood.bench.load.Worker}. They find each other through a named root and talk through
 * channels, so the machines need to reach the cluster and nothing else.
 */
package io.driftwood.bench.load;
