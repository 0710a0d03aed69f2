package io.driftwood.directory;

import io.driftwood.platform.Loop;
import io.driftwood.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Answers those who ask for the cluster's status. Writing one takes milliseconds, in a large cluster or in cold code,
 * and the loop also serves shards. So it is written aside, once for all who asked before it was begun.
 */
final class StatusDesk {
    private static final int MAX_WAITING = 4096;
    /** Any program may ask, and followers need that thread too. */
    private static final long REST_NS_PER_64_NODES = 20_000_000;

    private final Loop loop;
    private final Supplier<Outlook> outlooks;
    private final List<Ask> waiting = new ArrayList<>();
    private boolean busy;

    StatusDesk(Loop loop, Supplier<Outlook> outlooks) {
        this.loop = loop;
        this.outlooks = outlooks;
    }

    void ask(Ask ask) {
        if (waiting.size() == MAX_WAITING) return; // as if it had been lost
        waiting.add(ask);
        if (!busy) writeNext();
    }

    /** Those who wait will ask the next coordinator. */
    void stop() {
        waiting.clear();
    }

    private void writeNext() {
        busy = !waiting.isEmpty();
        if (!busy) return;
        List<Ask> asks = List.copyOf(waiting);
        waiting.clear();
        Outlook outlook = outlooks.get();
        Writer status = new Writer();
        loop.offload(() -> outlook.status().write(status), () -> {
            for (Ask ask : asks) ask.answer(out -> out.raw(status.array(), 0, status.length()));
            loop.schedule(outlook.map().nodes().size() / 64 * REST_NS_PER_64_NODES, this::writeNext);
        });
    }
}
