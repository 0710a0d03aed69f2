/**
 * A node, without its sockets, files or threads. {@link io.driftwood.node.ServerNode} puts storage, Raft, shards and the
 * directory together and hands each frame to its owner. The rest of the package is how a node comes to belong to a
 * cluster ({@code Bootstrap}, {@code ClusterMembership}) and stays in touch with it ({@code HeartbeatSender}), and what
 * it does for an operator ({@code LeaderlessAdmin}) or a program ({@code FrameProxy}) that can't reach the coordinator.
 */
package io.driftwood.node;
