/**
 * One group's log as Raft sees it: indexes, terms and configurations, over the node's shared storage.
 */
package io.driftwood.raft.log;
