package io.driftwood.transport;

import io.driftwood.platform.Link.Role;
import io.driftwood.platform.MemoryBudget.Account;
import io.driftwood.platform.MemoryBudget.Priority;
import io.driftwood.platform.MemoryBudget.Use;
import java.util.Locale;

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

    private static final int TLS_HANDSHAKE_BYTES = 48 << 10;

    /** A handshake that is given up leaves its task behind, with its engine. */
    private static final int MAX_WAITING_TASKS = 256;

    private final SocketContext context;
    private final Account handshakes;
    private final Account connections;
    private final int handshakeBytes;
    private final int connectionBytes;
    private int maxConnections = MAX_CONNECTIONS;
    private int handshakeCount;
    private int openCount;

    Admission(SocketContext context) {
        this.context = context;
        handshakes = context.memory.open(Use.HANDSHAKES);
        connections = context.memory.open(Use.CONNECTIONS);
        boolean isTls = context.credentials.dialing != null;
        handshakeBytes = isTls ? TLS_HANDSHAKE_BYTES : PLAIN_BYTES;
        connectionBytes = isTls ? TLS_BYTES : PLAIN_BYTES;
    }

    void limitConnections(int max) {
        maxConnections = Math.min(max, MAX_CONNECTIONS);
    }

    boolean mayAccept() {
        return handshakes.hasRoom(handshakeBytes, Priority.SYSTEM)
                && handshakeCount + openCount < maxConnections
                && context.helpers.getQueue().size() < MAX_WAITING_TASKS;
    }

    void handshakeBegan() {
        handshakeCount++;
        handshakes.take(handshakeBytes);
    }

    void handshakeEnded() {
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
