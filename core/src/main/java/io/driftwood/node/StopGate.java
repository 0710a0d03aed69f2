package io.driftwood.node;

import io.driftwood.directory.NodeSelector;
import io.driftwood.directory.coordinator.Coordinator;
import io.driftwood.node.MembershipMessage.StopQuery;
import io.driftwood.node.MembershipMessage.StopVerdict;
import io.driftwood.platform.Link;
import io.driftwood.wire.Refs;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the coordinator whether nodes may stop. Every question gets an answer in bounded time, which is why not, or empty. */
final class StopGate {
    private static final long MAX_WAIT_NS = 20_000_000_000L;
    private static final String UNANSWERED = "This node has had no answer from a coordinator, and so can't tell.";

    private final NodeContext self;
    private final Supplier<@Nullable Coordinator> local;
    private final BooleanSupplier isInTouch;
    private final Map<Long, Consumer<String>> open = new HashMap<>();
    private long asked;

    StopGate(NodeContext self, Supplier<@Nullable Coordinator> local, BooleanSupplier isInTouch) {
        this.self = self;
        this.local = local;
        this.isInTouch = isInTouch;
    }

    void askIfSafe(NodeSelector nodes, Consumer<String> answer) {
        begin(new StopQuery(self.incarnation, ++asked, 0, nodes), answer);
    }

    /** R9. Runs the task once this node's groups could recover from its restart without the members that are absent. */
    void announceStop(Runnable cleared) {
        if (self.id() == 0) cleared.run();
        else begin(new StopQuery(self.incarnation, ++asked, self.id(), NodeSelector.of(self.id())), _ -> cleared.run());
    }

    private void begin(StopQuery query, Consumer<String> answer) {
        open.put(query.number(), answer);
        long nowNs = self.loop.nanoTime();
        // A new coordinator takes one silence to tell who is absent, and the directory may change hands twice.
        repeat(query, nowNs, nowNs + Math.min(MAX_WAIT_NS, 6 * silenceNs()));
    }

    private long silenceNs() {
        return self.settings.directory().silenceNs(self.map().nodes().size());
    }

    private void repeat(StopQuery query, long inTouchNs, long deadlineNs) {
        if (!open.containsKey(query.number())) return;
        long nowNs = self.loop.nanoTime();
        long heardNs = isInTouch.getAsBoolean() ? nowNs : inTouchNs;
        if (nowNs - deadlineNs >= 0 || nowNs - heardNs >= silenceNs()) {
            heard(new StopVerdict(self.incarnation, query.number(), UNANSWERED));
            return;
        }
        Coordinator coordinator = local.get();
        Link link = self.routes.toNode(self.routes.leader(Refs.DIRECTORY));
        if (coordinator != null) answer(coordinator, query, this::heard);
        else if (link != null) link.send(query.frame());
        self.loop.schedule(silenceNs() / 4, () -> repeat(query, heardNs, deadlineNs));
    }

    /** A node that is stopping is told only when it may, and goes on asking until then. */
    static void answer(Coordinator coordinator, StopQuery query, Consumer<StopVerdict> reply) {
        Consumer<String> verdict = obstacle -> {
            if (query.stopping() == 0 || obstacle.isEmpty())
                reply.accept(new StopVerdict(query.incarnation(), query.number(), obstacle));
        };
        if (query.stopping() == 0) coordinator.stops().askIfSafe(query.nodes(), verdict);
        else coordinator.stops().announceStop(query.stopping(), query.incarnation(), verdict);
    }

    void heard(StopVerdict verdict) {
        Consumer<String> answer = verdict.incarnation() == self.incarnation ? open.remove(verdict.number()) : null;
        if (answer != null) answer.accept(verdict.obstacle());
    }
}
