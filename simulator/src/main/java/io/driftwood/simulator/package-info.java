/** Runs production nodes and programs in one thread, in virtual time, from a seed. See docs/testing.md. */
package io.driftwood.simulator;
