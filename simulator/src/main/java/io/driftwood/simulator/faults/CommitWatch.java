package io.driftwood.simulator.faults;

import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.wire.Op;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.WriteMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the steps of a commit from other traffic. It may take an ordinary write for one, which only moves a fault. */
public final class CommitWatch {
    /** A commit's last operation: its code, the transaction's number and a participant. */
    private static final int COMMIT_BYTES = 11;

    private final Map<Session, CommitStep> awaited = new HashMap<>();
    private final Reader request = new Reader();

    private record Session(SimulatedHost program, int shard) {}

    /** Give it every frame, as it leaves. */
    public @Nullable CommitStep stepOf(FrameInFlight frame) {
        return switch (frame.type()) {
            case DELIVER -> CommitStep.DELIVER;
            case DELIVER_ACK -> CommitStep.DELIVER_ACK;
            case INQUIRE -> CommitStep.INQUIRE;
            case REPLY -> awaited.remove(new Session(frame.to(), frame.group()));
            case WRITE -> stepOfWrite(frame);
            default -> null;
        };
    }

    private @Nullable CommitStep stepOfWrite(FrameInFlight frame) {
        Reader requests = frame.body();
        new ProgramHeader().read(requests);
        Session session = new Session(frame.from(), frame.group());
        for (requests.skip(WriteMessage.HEAD_BYTES); requests.hasMore(); ) {
            request.slice(requests, requests.i32());
            int length = request.remaining();
            if (length == 0) continue;
            if (hasAt(0, Op.ABORT)) return CommitStep.ABORT;
            if (hasAt(0, Op.PREPARE)) {
                awaited.put(session, CommitStep.VOTE);
                return CommitStep.PREPARE;
            }
            if (length > COMMIT_BYTES && hasAt(length - COMMIT_BYTES, Op.COMMIT)) {
                awaited.put(session, CommitStep.OUTCOME);
                return CommitStep.COMMIT;
            }
        }
        return null;
    }

    private boolean hasAt(int offset, Op op) {
        return request.array()[request.position() + offset] == op.code();
    }
}
