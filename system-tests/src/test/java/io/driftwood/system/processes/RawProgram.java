package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.admin.local.LocalCluster;
import io.driftwood.platform.Link;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A program of three nodes that speaks wire/README.md by hand, to send what the client library never would. */
final class RawProgram implements AutoCloseable {
    private final List<Socket> sockets = new ArrayList<>();
    private final int id;
    private final long key;
    private long number;

    RawProgram(LocalCluster cluster) throws IOException {
        // A node tells its version to anyone, even as it refuses them.
        int version;
        try (Socket socket = dial(cluster.address(1), 0)) {
            Reader answer = receive(socket);
            answer.skip(4);
            version = answer.u16();
        }
        for (int node = 1; node <= 3; node++) {
            sockets.add(dial(cluster.address(node), version));
            Reader answer = receive(sockets.getLast());
            answer.skip(6);
            assertEquals("", answer.string());
        }
        Writer join = new Writer()
                .begin(MessageType.JOIN, Refs.DIRECTORY)
                .i64(1)
                .string("raw")
                .i64(0);
        Reader joined = askLeader(join, MessageType.JOINED);
        joined.skip(8);
        id = joined.i32();
        key = joined.i64();
    }

    /** Sends one request, and returns the reply from its outcome on. All must go to the same shard. */
    Reader write(int shard, Writer request) throws IOException {
        Writer frame = new Writer().begin(MessageType.WRITE, shard).i32(id).i64(key);
        frame.i64(++number).i64(number - 1).i64(number - 1).bytes(request.toArray());
        Reader reply = askLeader(frame, MessageType.REPLY);
        assertEquals(number, reply.i64());
        return reply;
    }

    Reader readImmutable(int shard, Writer request) throws IOException {
        Writer frame =
                new Writer().begin(MessageType.IMMUTABLE_READ, shard).i32(id).i64(key);
        Reader reply = askLeader(frame.i64(++number).i64(number - 1).bytes(request.toArray()), MessageType.REPLY);
        assertEquals(number, reply.i64());
        return reply;
    }

    /** A leader that is deposed may never answer, so it asks again, as a client does. */
    private Reader askLeader(Writer frame, MessageType wanted) throws IOException {
        long deadlineNs = System.nanoTime() + ClusterCase.PATIENCE.toNanos();
        for (int node = 0; ; node++) {
            Socket socket = sockets.get(node % sockets.size());
            socket.setSoTimeout((int) ClusterCase.PATIENCE.toMillis() / 4);
            send(socket, frame);
            try {
                for (MessageType type = null; type != MessageType.REDIRECT; ) {
                    Reader answer = receive(socket);
                    type = MessageType.read(answer);
                    answer.skip(type.isReply() ? 2 + ReplyHeader.BYTES : 2);
                    if (type == wanted) return answer;
                }
            } catch (SocketTimeoutException silent) {
                if (System.nanoTime() - deadlineNs >= 0) throw silent;
            }
            LockSupport.parkNanos(10_000_000);
        }
    }

    private static Socket dial(String address, int version) throws IOException {
        int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) ClusterCase.PATIENCE.toMillis());
        Writer hello =
                new Writer().raw("DRFT".getBytes(StandardCharsets.UTF_8), 0, 4).u16(version);
        send(socket, hello.code(Link.Role.PROGRAM).string("").string("").i64(0));
        return socket;
    }

    private static void send(Socket socket, Writer frame) throws IOException {
        socket.getOutputStream().write(new Writer().bytes(frame.toArray()).toArray());
    }

    /** The next frame that is not empty. */
    private static Reader receive(Socket socket) throws IOException {
        while (true) {
            byte[] length = socket.getInputStream().readNBytes(4);
            if (length.length < 4) throw new EOFException("the node hung up");
            byte[] frame = socket.getInputStream().readNBytes(Reader.of(length).i32());
            if (frame.length > 0) return Reader.of(frame);
        }
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) socket.close();
    }
}
