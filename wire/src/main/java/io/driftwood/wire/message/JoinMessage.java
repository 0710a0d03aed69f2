package io.driftwood.wire.message;

import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;

/**
 * Asks the directory for an id and a lease.
 *
 * @param nonce random, so that a repeat joins only once
 * @param leaseMs 0 for the cluster's default, and -1 for "never"
 * @param cluster the only one that may admit it. 0, or left out, for any
 */
public record JoinMessage(long nonce, String name, long leaseMs, long cluster) implements MessageBody {
    public static JoinMessage read(Reader in) {
        return new JoinMessage(in.i64(), in.string(), in.i64(), in.hasMore() ? in.i64() : 0);
    }

    @Override
    public MessageType type() {
        return MessageType.JOIN;
    }

    @Override
    public void write(Writer out) {
        out.i64(nonce).string(name).i64(leaseMs).i64(cluster);
    }
}
