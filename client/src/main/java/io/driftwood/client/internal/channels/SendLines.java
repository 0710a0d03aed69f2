package io.driftwood.client.internal.channels;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.wire.Limit;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * T2: a commit that sends may first have to lease blanks from the channel's shard. Later sends to that shard wait in line behind it for
 * that round trip, or they would pass it. Each takes its place among its channel's sends only as it leaves the line.
 */
final class SendLines {
    private final ProgramLoop loop;
    private final CallFailure heldUp;
    private final ByShard<ArrayDeque<Spot>> lines = new ByShard<>();

    /** @param heldUp what a send is told if it never leaves its line */
    SendLines(ProgramLoop loop, CallFailure heldUp) {
        this.loop = loop;
        this.heldUp = heldUp;
    }

    boolean isEmpty(int shard) {
        ArrayDeque<Spot> line = lines.find(shard);
        return line == null || line.isEmpty();
    }

    /**
     * Takes the last place in a shard's line. Exactly one of {@code go} and {@code fail} is run, perhaps at once.
     *
     * @param prepare is given what it must run once the send needs nothing more
     */
    void join(int shard, long deadlineNs, Consumer<Runnable> prepare, Runnable go, Consumer<CallFailure> fail) {
        ArrayDeque<Spot> known = lines.find(shard);
        ArrayDeque<Spot> line = known != null ? known : lines.add(shard, new ArrayDeque<>());
        if (line.size() >= Limit.WAITING_SENDS.max()) {
            fail.accept(CallFailure.refused(heldUp.message() + ", and " + Limit.WAITING_SENDS.reached()));
            return;
        }
        Spot spot = new Spot(line, go, fail);
        line.add(spot);
        prepare.accept(spot::ready);
        if (spot.state != State.GONE) loop.after(deadlineNs - loop.now(), () -> spot.giveUp(heldUp));
    }

    void end(CallFailure why) {
        // From the back, so that none comes to the front and goes.
        for (ArrayDeque<Spot> line : lines.all())
            while (!line.isEmpty()) line.removeLast().giveUp(why);
    }

    private enum State {
        PREPARING,
        READY,
        GONE
    }

    private static final class Spot {
        private final ArrayDeque<Spot> line;
        private final Runnable go;
        private final Consumer<CallFailure> fail;
        State state = State.PREPARING;

        Spot(ArrayDeque<Spot> line, Runnable go, Consumer<CallFailure> fail) {
            this.line = line;
            this.go = go;
            this.fail = fail;
        }

        void ready() {
            if (state == State.PREPARING) state = State.READY;
            advance();
        }

        void giveUp(CallFailure why) {
            if (state == State.GONE) return;
            state = State.GONE;
            fail.accept(why);
            advance();
        }

        private void advance() {
            while (!line.isEmpty() && line.element().state != State.PREPARING) {
                Spot first = line.remove();
                if (first.state == State.GONE) continue;
                first.state = State.GONE;
                first.go.run();
            }
        }
    }
}
