/**
 * InstallSnapshot: a leader's checkpoint, sent to a member that its log no longer reaches.
 */
package io.driftwood.raft.snapshot;
