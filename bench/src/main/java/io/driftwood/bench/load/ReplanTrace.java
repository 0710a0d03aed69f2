package io.driftwood.bench.load;

import io.driftwood.bench.load.TimeSpent.Stage;
import io.driftwood.client.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** The spans of one replan. Some overlap, so only those on its critical path are charged with its time. */
final class ReplanTrace implements Consumer<Span> {
    private final long dueNs;
    private final long beganNs;

    /** In the order that they ended. One may end after the replan, and on another thread. */
    private final List<Span> spans = new ArrayList<>(6);

    ReplanTrace(long dueNs, long beganNs) {
        this.dueNs = dueNs;
        this.beganNs = beganNs;
    }

    @Override
    public synchronized void accept(Span span) {
        spans.add(span);
    }

    /** Goes back from the end: each request waited for the last one to end before it was queued. */
    synchronized void charge(TimeSpent to, long endNs, IntUnaryOperator nodeOfShard) {
        long untilNs = endNs;
        long longestNs = beganNs - dueNs;
        int slowestShard = 0;
        boolean wasResent = false;
        for (Span span : spans.reversed()) {
            if (span.endNs() - untilNs > 0) continue;
            // A commit that lost its race has been answered, and is not tried again.
            if (span.refusal() != null && span != spans.getLast()) {
                to.add(Stage.RETRIES, untilNs - span.queuedNs());
            } else {
                to.add(Stage.PLANNER, untilNs - span.endNs());
                to.add(
                        span.kind() == Span.Kind.READ ? Stage.CONFIRMATION : stageOf(span),
                        span.endNs() - span.answeredNs());
                to.add(stageOf(span), span.answeredNs() - span.sentNs());
                to.add(Stage.UNSENT, span.sentNs() - span.queuedNs());
            }
            if (span.endNs() - span.queuedNs() > longestNs) {
                longestNs = span.endNs() - span.queuedNs();
                slowestShard = span.shard();
            }
            wasResent |= span.sendings() > 1;
            untilNs = span.queuedNs();
        }
        to.add(Stage.PLANNER, untilNs - beganNs);
        to.add(Stage.START, beganNs - dueNs);
        to.count(slowestShard == 0 ? 0 : nodeOfShard.applyAsInt(slowestShard), wasResent);
    }

    long tookNs(long endNs) {
        return endNs - dueNs;
    }

    private static Stage stageOf(Span span) {
        return switch (span.kind()) {
            case READ -> Stage.ORDER_READ;
            case IMMUTABLE_READ -> Stage.REMOTE_READS;
            case BLANKS -> Stage.BLANKS;
            case WRITE -> Stage.COMMIT;
        };
    }
}
