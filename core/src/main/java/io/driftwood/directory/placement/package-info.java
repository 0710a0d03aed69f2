/**
 * Where members and leaders should be (R3). {@link io.driftwood.directory.placement.PlacementPlanner} is a pure function
 * from a map and some observations to a better map, and the only way in.
 */
package io.driftwood.directory.placement;
