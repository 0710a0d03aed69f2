/**
 * Time and rates, shared by all of a node's members. Only speed depends on them, never safety.
 */
package io.driftwood.raft.pacing;
