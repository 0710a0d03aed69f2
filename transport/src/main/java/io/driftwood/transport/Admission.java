package io.driftwood.transport;

import io.driftwood.platform.Link.Role;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.platform.MemoryBudget.Use;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;

/**
 * M1: how many connections a loop has room for. Strangers have a share of their own, so they displace nobody who has
 * been let in. While it is full the node accepts no more, and they wait in the kernel's backlog. To close the oldest
 * instead would, when thousands connect at once, close each before it could finish.
 */
final class Admission {
    static final int MAX_CONNECTIONS = 20_000;

    private static final int PLAIN_BYTES = 8 << 10;

    /** The engine, and the part of a record. */
    private static final int TLS_BYTES = 32 << 10;

    /** The engine, and the most that it can make of {@link #USUAL_BYTES}. */
    private static final int TLS_HANDSHAKE_BYTES = 144 << 10;

    /** Our own peers send less than this before they are let in. */
    private static final int USUAL_BYTES = 1536;

    /** TLS parses a list of two-byte items into objects, some 65 times as large. */
    private static final int HELD_PER_BYTE = 96;

    /** For all that handshakes send beyond the usual. */
    private static final int MAX_EXCESS_BYTES = 8 << 20;

    /** A handshake that is given up leaves its task behind, with its engine. */
    private static final int MAX_WAITING_TASKS = 256;

    private final SocketContext context;
    private final Account handshakes;
    private final Account excess;
    private final Set<Handshake> unusual = new LinkedHashSet<>();
    private final Account connections;
    private final boolean isTls;
    private final int handshakeBytes;
    private final int connectionBytes;
    private int maxConnections = MAX_CONNECTIONS;
    private int handshakeCount;
    private int openCount;

    Admission(SocketContext context) {
        this.context = context;
        handshakes = context.memory.open(Use.HANDSHAKES);
        connections = context.memory.open(Use.CONNECTIONS);
        excess = context.memory.open(Use.HANDSHAKES);
        isTls = context.credentials.current().dialing() != null;
        handshakeBytes = isTls ? TLS_HANDSHAKE_BYTES : PLAIN_BYTES;
        connectionBytes = isTls ? TLS_BYTES : PLAIN_BYTES;
    }

    void limitConnections(int max) {
        maxConnections = Math.min(max, MAX_CONNECTIONS);
    }

    boolean mayAccept() {
        // The last eighth is for the excess, so that a few large hellos keep nobody waiting.
        return handshakes.hasRoom(handshakeBytes - excess.bytes(), isTls ? Priority.SMALL : Priority.SYSTEM)
                && handshakeCount + openCount < maxConnections
                && context.helpers.getQueue().size() < MAX_WAITING_TASKS;
    }

    void handshakeBegan() {
        handshakeCount++;
        handshakes.take(handshakeBytes);
    }

    /**
     * Before TLS sees more of a stranger's bytes. If there is no room for what it may make of them, then whoever has sent
     * most is closed, so a peer whose hello is only somewhat large still gets in.
     */
    void received(Handshake handshake) {
        long heldBytes = (long) HELD_PER_BYTE * (handshake.receivedBytes() - USUAL_BYTES);
        if (!isTls || heldBytes <= 0) return;
        excess.take(heldBytes - handshake.excessBytes);
        handshake.excessBytes = heldBytes;
        unusual.add(handshake);
        while (excess.bytes() > MAX_EXCESS_BYTES) {
            Handshake largest = Collections.max(unusual, Comparator.comparingLong(each -> each.excessBytes));
            excess.countRefusal();
            // Among equals the newest goes, which TLS has not parsed yet.
            (largest.excessBytes > heldBytes ? largest : handshake).close();
        }
    }

    void handshakeEnded(Handshake handshake) {
        unusual.remove(handshake);
        excess.giveBack(handshake.excessBytes);
        handshakeCount--;
        handshakes.giveBack(handshakeBytes);
    }

    /** Why there is no room for this peer, or nothing if there is. The last places are for nodes and operators. */
    String refusal(Role role) {
        boolean isProgram = role == Role.PROGRAM;
        boolean hasRoom = connections.admits(connectionBytes, isProgram ? Priority.SMALL : Priority.SYSTEM)
                && (!isProgram || openCount < maxConnections / 4 * 3);
        if (hasRoom) return "";
        return Hello.BUSY
                + String.format(Locale.ROOT, "the limit of %,d connections to a node has been reached", openCount);
    }

    void opened() {
        openCount++;
        connections.take(connectionBytes);
    }

    void closed() {
        openCount--;
        connections.giveBack(connectionBytes);
    }
}
