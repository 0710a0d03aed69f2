/**
 * Many planner processes under one open-loop load. A {@link io.driftwood.freight.fleet.Fleet} gives the orders, and each
 * process is a {@link io.driftwood.freight.fleet.Desk}. They find each other through a named root and talk through
 * channels, so the machines need to reach the cluster and nothing else.
 */
package io.driftwood.freight.fleet;
