package io.driftwood.platform;

import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;

/**
 * A way to send frames to one peer. Protocol code assumes only that frames arrive whole and unaltered: they may be
 * lost, delayed, repeated or reordered. Links compare by identity, so never iterate over a hash table of them.
 */
public interface Link {
    int MAX_FRAME_BYTES = 8 << 20;

    /** A larger frame pays for its own packet, and so is never {@link #defer deferred}. */
    int MAX_DEFERRED_BYTES = 2 << 10;

    /** The most that a deferred frame waits on its whole way. */
    long MAX_DEFERRAL_NS = 40_000_000;

    /** What the peer proved when it connected. A link that we opened always leads to a node. */
    enum Role implements Coded {
        NODE(0),
        PROGRAM(1),
        OPERATOR(2);

        private static final Codes<Role> CODES = Codes.of(Role.class);

        private final int code;

        Role(int code) {
            this.code = code;
        }

        public static Role read(Reader in) {
            return CODES.read(in);
        }

        @Override
        public int code() {
            return code;
        }
    }

    Role role();

    /** The digest of the token that a program or an operator showed. Empty if it showed none. */
    default String token() {
        return "";
    }

    /** The newest version of the protocol that the peer offered when it connected to us. */
    default int newestVersion() {
        return VersionRange.SPOKEN.newest();
    }

    /** The name of the cluster that the node gave when it last welcomed this link. Empty before that, and from protocol 10. */
    default String clusterName() {
        return "";
    }

    /** The same for the id of its cluster. It is 0 as well if the node was in none yet. */
    default long clusterId() {
        return 0;
    }

    /** Whether all that this outgoing link is known to lead to is on loopback. That is so of any link in memory. */
    default boolean isLoopback() {
        return true;
    }

    /** Copies the frame into this link's bounded queue. False means that it was dropped. It never blocks. */
    boolean send(byte[] frame, int offset, int length);

    default boolean send(Writer frame) {
        return send(frame.array(), 0, frame.length());
    }

    /** As {@link #send}, but it need not leave until {@link #flush}, or until another frame does. */
    default boolean sendLater(Writer frame) {
        return send(frame);
    }

    /**
     * As {@link #send}, for a small frame between nodes that nobody is waiting for. Where packets are dear it may wait to
     * share them, and later frames may overtake it (N9).
     */
    default boolean defer(Writer frame) {
        return send(frame);
    }

    /** Has all that is queued leave at the end of this turn. */
    default void flush() {}

    /** Whether the link is connected now. Asking an outgoing link that is not starts a connection, as sending does. */
    boolean isConnected();

    /** Bytes waiting to leave. Bulk senders hold back while this is high. */
    int queuedBytes();

    /**
     * Says that a frame from this link was found to be malformed after {@link Actor#receive} had returned. The effect is that of
     * throwing there.
     */
    default void reject(MalformedException why) {
        throw why;
    }
}
