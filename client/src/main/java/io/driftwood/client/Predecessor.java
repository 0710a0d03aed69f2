package io.driftwood.client;

import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.JoinedMessage;
import java.util.concurrent.CompletionException;

/**
 * For tools whose client is in a process that may die while its caller lives on. T5: only a program that joins after the dead one's farewell
 * is sure not to be overtaken by that one's last writes.
 */
public final class Predecessor {
    private Predecessor() {}

    /** All that a successor needs. It is a secret, as it has the program's key. A rejoin changes it. */
    public static byte[] identityOf(Driftwood heap) {
        Engine engine = heap.engine();
        Writer out = new Writer().i64(engine.cluster());
        engine.program.identity().write(out);
        return out.toArray();
    }

    /**
     * Ends the program of a process that has died, unless it has ended already.
     *
     * @throws RefusedException if its cluster has not agreed in the time that a connect may take
     */
    public static void leaveFor(byte[] identity, Options options) {
        Reader in = Reader.of(identity);
        Options own = options.forNewClient();
        own.joinedCluster = in.i64();
        try {
            StandIn.leaveFor(JoinedMessage.read(in), own, Options.nanos(own.connectTimeout));
        } catch (CompletionException e) {
            throw e.getCause() instanceof DriftwoodException ours ? ours.inThisThread() : e;
        }
    }
}
