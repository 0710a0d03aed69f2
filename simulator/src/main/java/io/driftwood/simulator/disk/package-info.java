/** A disk in memory that is as treacherous as {@link io.driftwood.storage.Disk} allows, and then some, from a seed. */
package io.driftwood.simulator.disk;
