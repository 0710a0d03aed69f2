package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.platform.Link;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.VersionRange;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BadInputTest extends ClusterCase {
    @Test
    void malformedAndOversizedFramesHarmNobody() throws IOException {
        start(plan(3));
        Driftwood heap = connect();
        AckedObjects ledger = closing(new AckedObjects(heap)).start();
        byte[] noise = new byte[100_000];
        new SplittableRandom(1).nextBytes(noise);
        List<Writer> attacks = List.of(
                new Writer().raw(noise, 0, noise.length),
                new Writer().raw("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8), 0, 18),
                greeting(Link.Role.PROGRAM).i32(Link.MAX_FRAME_BYTES + 1),
                greeting(Link.Role.PROGRAM).i32(-1),
                greeting(Link.Role.PROGRAM).bytes(new byte[] {(byte) 200, 0, 0}),
                greeting(Link.Role.PROGRAM).bytes(frame(MessageType.WRITE, noise)), // a forged key
                greeting(Link.Role.PROGRAM).bytes(frame(MessageType.REPLICATION, noise)), // only nodes may send it
                greeting(Link.Role.NODE).bytes(frame(MessageType.REPLICATION, new byte[1])));
        for (int number = 1; number <= 3; number++) {
            assertWelcomed(number, Link.Role.PROGRAM);
            assertWelcomed(number, Link.Role.NODE);
            for (Writer attack : attacks) assertHangsUp(number, attack);
            // Each promises the largest frame and never sends it.
            for (int i = 0; i < 200; i++)
                closing(send(number, greeting(Link.Role.PROGRAM).i32(Link.MAX_FRAME_BYTES)));
            ledger.awaitProgress();
        }

        try (Scope scope = heap.scope()) {
            Ref object = scope.allocate(Draft.of().longs(5));
            var wrongField = assertThrows(BadArgumentException.class, () -> scope.setLong(object, 1, 0));
            assertTrue(String.valueOf(wrongField.getMessage()).contains("field"), wrongField::getMessage);
            assertEquals(5, scope.getLong(object, 0));
        }
        ledger.verify(connect());
    }

    static Writer greeting(Link.Role role) {
        Writer hello = new Writer()
                .raw("DRFT".getBytes(StandardCharsets.UTF_8), 0, 4)
                .u16(VersionRange.SPOKEN.newest())
                .code(role);
        return new Writer()
                .bytes(hello.string(role == Link.Role.NODE ? "127.0.0.1:1" : "")
                        .string("")
                        .i64(0)
                        .toArray());
    }

    private static byte[] frame(MessageType type, byte[] body) {
        return new Writer().begin(type, 1).raw(body, 0, body.length).toArray();
    }

    private Socket send(int number, Writer bytes) throws IOException {
        String address = cluster().address(number);
        int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.getOutputStream().write(bytes.toArray());
        return socket;
    }

    /** Or every attack would be turned away at the door, and prove nothing. */
    private void assertWelcomed(int number, Link.Role role) throws IOException {
        try (Socket socket = send(number, greeting(role))) {
            InputStream in = socket.getInputStream();
            Reader answer = Reader.of(in.readNBytes(Reader.of(in.readNBytes(4)).i32()));
            answer.skip(6);
            assertEquals("", answer.string());
        }
    }

    private void assertHangsUp(int number, Writer attack) throws IOException {
        try (Socket socket = send(number, attack)) {
            assertTrue(socket.getInputStream().readNBytes(1000).length < 1000);
        } catch (SocketException reset) {
            // it hung up with some of the attack unread
        }
    }
}
