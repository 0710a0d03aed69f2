/**
 * A node, without its sockets, files or threads. {@link io.driftwood.node.Node} puts storage, replication, shards and
 * the directory together and hands each frame to its owner. The rest of the package is how a node comes to belong to a
 * cluster ({@code Formation}, {@code Membership}) and stays in touch with it ({@code Heartbeats}, {@code Survey}).
 */
package io.driftwood.node;
