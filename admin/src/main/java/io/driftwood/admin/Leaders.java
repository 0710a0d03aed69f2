package io.driftwood.admin;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Operator;
import io.driftwood.client.RefusedException;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Where to send a question that is for a shard. */
final class Leaders {
    static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int POLL_MS = 100;

    private final Operator operator;
    private @Nullable ClusterStatus known;

    Leaders(Operator operator) {
        this.operator = operator;
    }

    /** The status may name a leader that has gone, and a repeat does no harm. */
    byte[] ask(int shard, AdminCommand command, String... words) throws InterruptedException {
        for (long deadlineNs = System.nanoTime() + PATIENCE.toNanos(); ; Thread.sleep(POLL_MS)) {
            try {
                if (known == null) known = operator.status();
                return operator.askNode(address(known, shard), command, "" + shard, String.join(" ", words));
            } catch (CommandException | RefusedException | BadArgumentException e) {
                boolean mayPass = !(e instanceof BadArgumentException)
                        || String.valueOf(e.getMessage()).contains(AdminCommand.NOT_THE_LEADER);
                if (!mayPass || System.nanoTime() - deadlineNs > 0) throw e;
                known = null;
            }
        }
    }

    static String address(ClusterStatus status, int shard) {
        ClusterStatus.Node leader = of(status, shard);
        if (leader == null)
            throw new CommandException("shard " + shard + " has no known leader, and may hold the answer");
        return leader.address();
    }

    static ClusterStatus.@Nullable Node of(ClusterStatus status, int shard) {
        int leader = status.shards().stream()
                .filter(group -> group.id() == shard)
                .findAny()
                .orElseThrow(() -> new CommandException("there is no shard " + shard))
                .leader();
        return status.nodes().stream()
                .filter(node -> node.id() == leader)
                .findAny()
                .orElse(null);
    }
}
