package io.driftwood.client.program;

import io.driftwood.platform.Link;
import io.driftwood.wire.message.MarkAckMessage;
import io.driftwood.wire.message.MarkMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The part of a report that is bound for one shard: sent in batches, a few at a time, until acknowledged (G4). */
final class Marks {
    private static final int BATCH = 2048;
    private static final int WINDOW = 2;

    private final Program program;
    private final Lane lane;
    private final ArrayDeque<Batch> waiting = new ArrayDeque<>();
    private final List<Batch> inFlight = new ArrayList<>();
    private long lastToken;

    private static final class Batch {
        final Longs refs = new Longs();
        long token;
        long sentNs;
        int sendings;

        @Nullable
        Link sentTo;
    }

    Marks(Program program, Lane lane) {
        this.program = program;
        this.lane = lane;
    }

    void add(long ref) {
        if (waiting.isEmpty() || waiting.getLast().refs.size() == BATCH) {
            waiting.add(new Batch());
            program.report.awaitOneMore();
            program.lanes.flushSoon(lane);
            program.lanes.watch(lane);
        }
        waiting.getLast().refs.add(ref);
    }

    boolean isEmpty() {
        return waiting.isEmpty() && inFlight.isEmpty();
    }

    boolean areInFlight() {
        return !inFlight.isEmpty();
    }

    void clear() {
        waiting.clear();
        inFlight.clear();
    }

    void flush(Link leader) {
        while (!waiting.isEmpty() && inFlight.size() < WINDOW) {
            Batch batch = waiting.remove();
            batch.token = ++lastToken;
            inFlight.add(batch);
            send(batch, leader);
        }
    }

    void resend(Link leader) {
        for (Batch batch : inFlight)
            if (batch.sentTo != leader || lane.contact.isLost(batch.sentNs, batch.sendings)) send(batch, leader);
    }

    void forget(Predicate<Link> gone) {
        for (Batch batch : inFlight) if (batch.sentTo != null && gone.test(batch.sentTo)) batch.sentTo = null;
    }

    private void send(Batch batch, Link to) {
        to.send(program.frame(lane.shard, new MarkMessage(program.report.cycle(), batch.token, batch.refs.toArray())));
        batch.sentTo = to;
        batch.sentNs = program.now();
        batch.sendings++;
        lane.contact.expect();
    }

    void acknowledged(Link from, MarkAckMessage ack) {
        // G7: an acknowledgement from another cycle says nothing about this one's seeds.
        if (ack.cycle() == program.report.cycle() && inFlight.removeIf(batch -> batch.token == ack.token()))
            program.report.oneFewer();
        lane.heard(from);
    }
}
