package io.driftwood.simulator.timing;

import io.driftwood.client.Span;
import java.util.List;

/** Where one replan's time went, by the spans that each waited for the one before. The stages are those of the bench's profile. */
record CriticalPath(long tookNs, long[] stageNs) {
    enum Stage {
        PLANNER("in the planner"),
        CREDIT("queued for credit"),
        ORDER_READ("the order's read"),
        OTHER_READS("other reads"),
        BLANKS("waiting for blanks"),
        COMMIT("the commit");

        final String title;

        Stage(String title) {
            this.title = title;
        }
    }

    /** @param spans in the order that they ended */
    static CriticalPath of(List<Span> spans, long dueNs, long endNs) {
        long[] stageNs = new long[Stage.values().length];
        long untilNs = endNs;
        for (Span span : spans.reversed()) {
            if (span.endNs() - untilNs > 0) continue;
            stageNs[Stage.PLANNER.ordinal()] += untilNs - span.endNs();
            stageNs[stageOf(span).ordinal()] += span.endNs() - span.sentNs();
            stageNs[Stage.CREDIT.ordinal()] += span.sentNs() - span.queuedNs();
            untilNs = span.queuedNs();
        }
        stageNs[Stage.PLANNER.ordinal()] += untilNs - dueNs;
        return new CriticalPath(endNs - dueNs, stageNs);
    }

    private static Stage stageOf(Span span) {
        return switch (span.kind()) {
            case READ -> Stage.ORDER_READ;
            case IMMUTABLE_READ -> Stage.OTHER_READS;
            case BLANKS -> Stage.BLANKS;
            case WRITE -> Stage.COMMIT;
        };
    }
}
