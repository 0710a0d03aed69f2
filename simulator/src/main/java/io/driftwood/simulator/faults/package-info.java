/** Everything that goes wrong in a run, and when. */
package io.driftwood.simulator.faults;
