package io.driftwood.simulator.faults;

import io.driftwood.simulator.world.FrameInFlight;
import io.driftwood.simulator.world.SimulatedHost;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.message.ProgramHeader;
import io.driftwood.wire.message.WriteMessage;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the steps of a commit from other traffic. */
public final class CommitWatch {
    private final Map<Session, CommitStep> awaited = new HashMap<>();
    private final Reader request = new Reader();

    private record Session(SimulatedHost program, int shard) {}

    /** Give it every frame, as it leaves. */
    public @Nullable CommitStep stepOf(FrameInFlight frame) {
        return switch (frame.type()) {
            case DELIVER -> CommitStep.DELIVER;
            case DELIVER_ACK, FILLED -> CommitStep.DELIVER_ACK;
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
            RequestKind kind = RequestKind.read(request.slice(requests, requests.i32()));
            if (kind == RequestKind.ABORT) return CommitStep.ABORT;
            if (kind == RequestKind.PREPARE) {
                awaited.put(session, CommitStep.VOTE);
                return CommitStep.PREPARE;
            }
            if (kind == RequestKind.DECIDE) {
                awaited.put(session, CommitStep.OUTCOME);
                return CommitStep.COMMIT;
            }
        }
        return null;
    }
}
