package io.driftwood.shard;

import io.driftwood.wire.Reader;
import io.driftwood.wire.SessionId;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.WriteMessage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the WRITE frames in the log, each once (R5). M4: it may stop between two requests, which shows a reader nothing that two
 * frames would not have. It is given the same frame next, perhaps after the member has stopped leading.
 */
final class WriteApplier {
    private final ShardState state;
    private final Interpreter interpreter;
    private final WriteMessage write = new WriteMessage();
    private final RunningFrame running = new RunningFrame();

    /** The bytes of the frame's requests, and of those that have yet to run. */
    private int bytes;

    private int unrunBytes;
    private long cutsBefore;
    private long preparedCutsBefore;

    WriteApplier(ShardState state, Interpreter interpreter) {
        this.state = state;
        this.interpreter = interpreter;
    }

    /** R5: a write runs once, and after its predecessor. A predecessor that the program has resolved is not waited for. */
    static boolean isNext(WriteMessage write, long last) {
        return write.number() > last && write.previous() <= Math.max(last, write.resolved());
    }

    boolean isMidFrame() {
        return unrunBytes > 0;
    }

    /** @param handler null on a follower */
    void apply(long id, int token, Reader frame, @Nullable RequestHandler handler, BooleanSupplier mustStop) {
        int program = SessionId.program(id);
        // G3: the fence may have been logged while this frame waited. The program is told when it asks again.
        if (state.collector.isFenced(program)) return;
        // Q3: the reply may show a new object to an absent program.
        if (state.collector.boundary().lacksProgram(program)) state.collector.forgetBoundary();
        Consumer<Writer> replyTo = handler == null ? null : handler.applying(id);
        ClientSessions sessions = state.sessions;
        ClientSession session = sessions.open(id);
        if (isMidFrame()) {
            frame.skip(frame.remaining() - unrunBytes);
        } else if (isNext(write.read(frame), session.lastWrite)) {
            begin(program, token, session, frame.remaining());
        } else {
            if (replyTo != null) sessions.resend(session, write.number(), replyTo);
            return;
        }
        interpreter.run(frame, running, handler == null ? null : handler.clientRoots(id), mustStop);
        unrunBytes = frame.remaining();
        if (isMidFrame()) {
            if (handler != null) handler.stoppedApplying(id);
            return;
        }
        long cuts =
                state.collector.remoteCuts() - cutsBefore + Math.max(0, state.locks.wideCuts() - preparedCutsBefore);
        if (handler != null) handler.wrote(id, running.count, bytes, cuts);
        sessions.endReply(session, running.number, running.unrun, replyTo);
        if (state.mutator.isReadOnly()) sessions.keepOnlyRefusals(session);
    }

    private void begin(int program, int token, ClientSession session, int requestBytes) {
        ClientSessions sessions = state.sessions;
        sessions.forget(session, write.resolved());
        long heldBytes = session.replies.bytes();
        bytes = requestBytes;
        cutsBefore = state.collector.remoteCuts();
        preparedCutsBefore = state.locks.wideCuts();
        running.begin(program, FrameKind.WRITE, write.number(), sessions.beginReply(write.number()))
                .within(sessions.quota.roomBytes(heldBytes), sessions.quota.refusal(heldBytes));
        interpreter.beginWrite(running, token, session);
    }
}
