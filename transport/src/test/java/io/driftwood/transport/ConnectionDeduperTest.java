package io.driftwood.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Link.Role;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real node, and a peer played by hand on plain sockets. The node passes each frame on to the peer's address. */
@Timeout(60)
class ConnectionDeduperTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    // The node's own number is random, and lies between these.
    private static final long LOWER = Long.MIN_VALUE;
    private static final long HIGHER = Long.MAX_VALUE;

    private final ServerSocket listener = new ServerSocket(0, 5, LOOPBACK);
    private final String address = "127.0.0.1:" + listener.getLocalPort();
    private final EventLoop node = EventLoop.forNode(new Address("127.0.0.1", 0), "node:1", Credentials.NONE);
    private final List<Socket> sockets = new ArrayList<>();

    ConnectionDeduperTest() throws IOException {
        node.start(() -> new Actor() {
            @Override
            public void receive(Link from, Reader frame) {
                node.link(address).send(new Writer().i32(frame.i32()));
            }

            @Override
            public void disconnected(Link link) {}

            @Override
            public boolean endTurn() {
                return false;
            }
        });
    }

    @AfterEach
    void close() throws IOException {
        node.close();
        listener.close();
        for (Socket socket : sockets) socket.close();
    }

    /** Has the node dial the peer, which answers as this process. */
    private Socket accept(long process) throws IOException {
        node.execute(() -> node.link(address).send(new Writer().i32(0)));
        Socket socket = keep(listener.accept());
        read(socket);
        write(socket, new Hello(Role.NODE, address, "", process).answer(""));
        assertEquals(0, read(socket).i32());
        write(socket, new Writer()); // a sign of life
        return socket;
    }

    private Socket dial(Role role, long process) throws IOException {
        Socket socket = keep(new Socket(LOOPBACK, node.port()));
        write(socket, new Hello(role, address, "", process).write());
        assertEquals("", Hello.readRefusal(read(socket)));
        return socket;
    }

    private Socket keep(Socket socket) throws IOException {
        sockets.add(socket);
        socket.setSoTimeout(20_000);
        return socket;
    }

    private static void write(Socket socket, Writer frame) throws IOException {
        socket.getOutputStream().write(new Writer().bytes(frame.toArray()).toArray());
    }

    /** The next frame that is not just a sign of life, or an empty one once the node has closed the connection. */
    private static Reader read(Socket socket) throws IOException {
        while (true) {
            byte[] head = socket.getInputStream().readNBytes(4);
            if (head.length == 0) return Reader.of(head);
            int length = Reader.of(head).i32();
            if (length > 0) return Reader.of(socket.getInputStream().readNBytes(length));
        }
    }

    private static void assertPassesOn(Socket in, Socket out) throws IOException {
        write(in, new Writer().i32(7));
        assertEquals(7, read(out).i32());
    }

    @Test
    void theHigherNodeSendsOnTheConnectionThatItAccepted() throws IOException {
        accept(LOWER);
        Socket dialed = dial(Role.NODE, LOWER);
        assertPassesOn(dialed, dialed);
    }

    @Test
    void theLowerNodeSendsOnTheConnectionThatItDialed() throws IOException {
        Socket accepted = accept(HIGHER);
        assertPassesOn(dial(Role.NODE, HIGHER), accepted);
    }

    @Test
    void claimingANodesAddressDoesNotGetItsFrames() throws IOException {
        Socket accepted = accept(LOWER);
        assertPassesOn(dial(Role.NODE, LOWER + 1), accepted);
        assertPassesOn(dial(Role.PROGRAM, LOWER), accepted);
    }

    @Test
    void aSecondConnectionTakesThePlaceOfOneThatThePeerGaveUp() throws IOException {
        accept(LOWER);
        Socket first = dial(Role.NODE, LOWER);
        Socket second = dial(Role.NODE, LOWER);
        assertPassesOn(second, second);
        first.shutdownOutput();
        assertFalse(read(first).hasMore());
        assertPassesOn(second, second);
    }

    @Test
    void theIdleConnectionEndsWithTheSharedOneAndTheNodeDialsAgain() throws IOException {
        Socket idle = accept(LOWER);
        dial(Role.NODE, LOWER).close();
        assertFalse(read(idle).hasMore());
        Socket restarted = accept(LOWER + 1);
        assertPassesOn(restarted, restarted);
    }
}
