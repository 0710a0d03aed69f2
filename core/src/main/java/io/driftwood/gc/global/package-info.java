/** A shard leader's part in a global cycle: marking, sending marks, and sweeping. A new leader builds all of it afresh. */
package io.driftwood.gc.global;
