package io.driftwood.routing;

import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.MessageBody;
import io.driftwood.wire.message.RelayMessage;

/** Who this process is, and the wrapping of its frames for a relay. */
final class Envelopes {
    private static final int MAX_IDLE_BYTES = 128 << 10;
    static final int MAX_INNER_BYTES = Link.MAX_FRAME_BYTES - 1024;

    private final Writer out = new Writer();
    private final Writer small = new Writer();
    private final Reader inner = new Reader();
    private int self;
    private long key;
    private int loop;

    void identify(int party, long itsKey, int itsLoop) {
        loop = itsLoop;
        self = party;
        key = itsKey;
    }

    /** A node's id, or a program's negated. It is 0 until it has one, and then no relay can be used. */
    int self() {
        return self;
    }

    /** Which of a program's loops this is. Each has its own links, so an answer must come back to the one that asked. */
    int loop() {
        return loop;
    }

    boolean isNode() {
        return self > 0;
    }

    boolean sendThrough(Neighbor relay, int to, int ofLoop, byte[] frame, int offset, int length) {
        return length <= MAX_INNER_BYTES
                && send(relay, new RelayMessage(self, to, ofLoop, key, inner.wrap(frame, offset, length)));
    }

    void sendThrough(Neighbor relay, int to, int ofLoop, MessageBody body) {
        body.frame(small, Refs.DIRECTORY);
        sendThrough(relay, to, ofLoop, small.array(), 0, small.length());
    }

    boolean send(Neighbor to, MessageBody body) {
        boolean isQueued = to.send(body.frame(out, Refs.DIRECTORY));
        out.reset(MAX_IDLE_BYTES);
        return isQueued;
    }
}
