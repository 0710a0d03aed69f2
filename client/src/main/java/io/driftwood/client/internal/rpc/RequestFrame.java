package io.driftwood.client.internal.rpc;

import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.RequestList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A READ or WRITE that has been sent and is not yet resolved. Its requests do not change meanwhile (R5). */
public final class RequestFrame {
    final long number;
    public final boolean writes;
    /** I2: an IMMUTABLE_READ, whose reply needs no confirmation. */
    public final boolean readsImmutable;

    final long previous;
    final List<Request> requests;

    /** Null if it is known not to be there any more. */
    @Nullable
    Link sentTo;

    /** How many WRITEs the session had numbered before this frame. */
    long writesBefore;

    /** A1: the credit that it has taken. */
    long costBytes;

    /** The session's latest number when this was last sent. */
    long sentAfter;

    long sentNs;
    public long firstSentNs;
    public long answeredNs;
    public int sendings;

    /** A reply that came before that of an earlier WRITE, and waits for it. */
    byte @Nullable [] earlyReply;

    /** A reply to a READ that counts only once a follower has confirmed its leader's term (R2). */
    @Nullable
    Provisional provisional;

    /** Whose reply it has. */
    @Nullable
    ShardTerm answeredBy;

    /** X11: its reply has been taken with no term check of its own. */
    boolean isUnconfirmed;

    record Provisional(ClientReadQuorum.Claim claim, Reader results) {}

    /** It was outstanding when the current report of roots began, and that waits for it (G2). */
    public boolean inReport;

    RequestFrame(long number, boolean writes, boolean readsImmutable, long previous, int capacity) {
        this.number = number;
        this.writes = writes;
        this.readsImmutable = readsImmutable;
        this.previous = previous;
        this.requests = new ArrayList<>(capacity);
    }

    /** X11: whether every one of its reads would take a deposed leader's answer. */
    boolean mayBeStale() {
        // Unsafe. It shows the most that confirming apart could gain.
        if (io.driftwood.client.Probe.variant() == 4) return true;
        for (int i = 0; i < requests.size(); i++) if (!requests.get(i).mayBeStale) return false;
        return true;
    }

    void writeRequests(Writer out) {
        for (int i = 0; i < requests.size(); i++) {
            Request request = requests.get(i);
            if (request.behind == null) RequestList.add(out, request.ops);
            else RequestList.addBehind(out, request.behind, request.ops);
        }
    }

    public int size() {
        return requests.size();
    }
}
