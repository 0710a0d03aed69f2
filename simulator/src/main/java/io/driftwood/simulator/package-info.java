/** Runs production nodes and programs in one thread, in virtual time, from a seed. See simulator/README.md. */
package io.driftwood.simulator;
