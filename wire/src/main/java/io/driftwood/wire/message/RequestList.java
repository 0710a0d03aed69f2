package io.driftwood.wire.message;

import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.RequestKind;
import io.driftwood.wire.RequestPlace;
import io.driftwood.wire.Writer;

/**
 * What fills the rest of a READ, a WRITE or a reply.
 *
 * <pre>
 * requests:  (length:i32 op...)...
 * outcomes:  (outcome:u8 length:i32 results)...
 * </pre>
 */
public final class RequestList {
    private RequestList() {}

    public static void add(Writer frame, Writer operations) {
        frame.i32(operations.length()).raw(operations.array(), 0, operations.length());
    }

    /** Adds a request that is to run only if an earlier one has. */
    public static void addBehind(Writer frame, RequestPlace earlier, Writer operations) {
        int length = frame.beginLength();
        earlier.write(frame.code(RequestKind.BEHIND));
        frame.raw(operations.array(), 0, operations.length()).endLength(length);
    }

    /** Moves past so many outcomes, or throws if there are fewer. */
    public static void checkOutcomes(Reader reply, int count) {
        for (int i = 0; i < count; i++) {
            Outcome.read(reply);
            reply.skip(reply.i32());
        }
    }

    /** Moves past the next outcome of a reply, and points {@code results} at what came with it. */
    public static Outcome nextOutcome(Reader reply, Reader results) {
        Outcome outcome = Outcome.read(reply);
        results.slice(reply, reply.i32());
        return outcome;
    }
}
