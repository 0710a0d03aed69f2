/** Who the members of a group are, and where they should be. */
package io.driftwood.raft.config;
