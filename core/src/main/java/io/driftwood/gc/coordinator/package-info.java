/** The coordinator's side of the global mark: when a cycle starts, who takes part, and when the mark is over. */
package io.driftwood.gc.coordinator;
