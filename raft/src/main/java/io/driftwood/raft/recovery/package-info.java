/**
 * R4: how a group goes on when too many members have restarted for an election. Raft has no such step.
 */
package io.driftwood.raft.recovery;
