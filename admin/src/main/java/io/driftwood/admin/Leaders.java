package io.driftwood.admin;

import io.driftwood.wire.ClusterStatus;

/** Where to send a question that is for a shard. */
final class Leaders {
    private Leaders() {}

    static String address(ClusterStatus status, int shard) {
        int leader = status.shards().stream()
                .filter(group -> group.id() == shard)
                .findAny()
                .orElseThrow(() -> new CommandException("there is no shard " + shard))
                .leader();
        return status.nodes().stream()
                .filter(node -> node.id() == leader)
                .findAny()
                .orElseThrow(
                        () -> new CommandException("shard " + shard + " has no known leader, and may hold the answer"))
                .address();
    }
}
