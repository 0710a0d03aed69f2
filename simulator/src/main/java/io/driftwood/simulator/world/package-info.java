/** Virtual time, loops and a network, all driven by one seed. Nothing here knows what the actors do. */
package io.driftwood.simulator.world;
