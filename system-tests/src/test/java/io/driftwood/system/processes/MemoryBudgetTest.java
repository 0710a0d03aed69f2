package io.driftwood.system.processes;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.platform.Link;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Op;
import io.driftwood.wire.Outcome;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.ReplyHeader;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * M1 and M2: no peer can end a node by making it hold memory. The nodes get less than a third of their usual Java heap and
 * direct memory, so that a smaller attack does.
 */
class MemoryBudgetTest extends ClusterCase {
    private static final String SMALL_JVM = "-Xmx300m";
    /** So many references and as many longs make an object of 2 MB. */
    private static final int LARGE_FIELDS = 125_000;

    private record Member(int id, long key) {}

    private long nonce;

    @Test
    void strangersWhoSendOneByteEndNoTlsNode() throws IOException {
        start(plan(3).tls(true).jvmOptions(SMALL_JVM));
        for (int i = 0; i < 2000; i++) closing(open(1)).getOutputStream().write(22);
        assertServes(closing(Driftwood.connect(cluster().options().connectTimeout(PATIENCE))));
    }

    @Test
    void unfinishedFramesEndNoNodeAndShowInStatusAndMetrics() throws IOException {
        start(plan(3).jvmOptions(SMALL_JVM));
        byte[] most = new byte[7 << 20];
        for (int i = 0; i < 60; i++) {
            Socket socket = greeted(1);
            socket.getOutputStream()
                    .write(new Writer().i32(Link.MAX_FRAME_BYTES).toArray());
            socket.getOutputStream().write(most);
        }
        assertServes(connect());
        cluster()
                .await(
                        "count its refusals",
                        PATIENCE,
                        status -> status.nodes().getFirst().process().bufferRefusals() > 0);
        try (var page = URI.create("http://" + cluster().httpAddress(1) + "/metrics")
                .toURL()
                .openStream()) {
            String metrics = new String(page.readAllBytes(), StandardCharsets.UTF_8);
            assertTrue(metrics.contains("driftwood_budget_refusals_total{use=\"client_input\"}"), metrics);
        }
    }

    @Test
    void largeWritesFromManyProgramsEndNoNode() throws IOException {
        start(plan(3).jvmOptions(SMALL_JVM));
        List<Member> programs = join(150);
        Writer allocation = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, LARGE_FIELDS, LARGE_FIELDS, 0));
        allocation.reserve(16 * LARGE_FIELDS);
        int leader = cluster().numberOf(cluster().status().shards().getFirst().leader());
        List<Socket> sockets = new ArrayList<>();
        // All the frames are on their way at once, and then all arrive.
        for (Member program : programs) {
            byte[] frame = framed(write(program, 1, 1, List.of(allocation)));
            sockets.add(greeted(leader));
            sockets.getLast().getOutputStream().write(frame, 0, frame.length - 1);
        }
        for (Socket socket : sockets) socket.getOutputStream().write(0);
        assertServes(connect());
    }

    @Test
    void largeRepliesThatNobodyClaimsEndNoNodeEvenAtARestart() throws IOException {
        start(plan(3).memory(3L << 30).nodeOptions("--shards-per-node=2").jvmOptions(SMALL_JVM));
        List<Member> programs = join(41);
        for (int shard = 1; shard <= 6; shard++) {
            Writer create = new Writer().code(Op.ALLOCATE).i64(ObjectLayout.header(0, 0, 0, 0));
            create.code(Op.GROW)
                    .i64(Refs.name(0))
                    .i32(LARGE_FIELDS)
                    .i32(LARGE_FIELDS)
                    .i32(0);
            long large = results(call(write(programs.getLast(), shard, 1, List.of(create))))
                    .i64();
            Writer addAndRead = new Writer()
                    .code(Op.ADD)
                    .i64(large)
                    .i32(0)
                    .i64(1)
                    .code(Op.READ)
                    .i64(large);
            // They hold 80 MB of each shard between them, and none of them is refused for that.
            for (int i = 0; i < 40; i++)
                assertEquals(
                        i,
                        results(call(write(programs.get(i), shard, 1, List.of(addAndRead))))
                                .i64());
        }
        restartAll();
        Reader repeat = call(write(programs.get(7), 1, 1, List.of()));
        assertEquals(7, results(repeat).i64());
    }

    @Test
    void repliesToMalformedRequestsEndNoNodeEvenAtARestart() throws IOException {
        start(plan(3).jvmOptions(SMALL_JVM));
        List<Writer> malformed = Collections.nCopies(MessageType.MAX_REQUESTS, new Writer().code(Op.READ));
        for (Member program : join(20))
            for (int number = 1; number <= 18; number++) call(write(program, 1, number, malformed));
        restartAll();
    }

    private void restartAll() {
        assertServes(connect());
        cluster().killAll();
        for (int number = 1; number <= 3; number++) cluster().start(number);
        cluster().awaitSettled(PATIENCE);
        assertServes(connect());
    }

    private void assertServes(Driftwood heap) {
        try (Scope scope = heap.scope()) {
            for (int shard : shardsOf(heap))
                insist(() -> {
                    Ref object = scope.allocate(Place.onShard(shard), Draft.of().longs(5));
                    assertEquals(5, scope.getLong(object, 0));
                });
        }
        cluster().awaitSettled(PATIENCE);
    }

    private List<Member> join(int count) throws IOException {
        List<Member> programs = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Reader joined = call(new Writer()
                    .begin(MessageType.JOIN, Refs.DIRECTORY)
                    .i64(++nonce)
                    .string("raw")
                    .i64(-1));
            programs.add(new Member(joined.i32(), joined.i64()));
        }
        return programs;
    }

    /** It resolves nothing. */
    private static Writer write(Member program, int shard, long number, List<Writer> requests) {
        Writer frame =
                new Writer().begin(MessageType.WRITE, shard).i32(program.id).i64(program.key);
        frame.i64(number).i64(0).i64(number - 1);
        for (Writer request : requests) frame.bytes(request.toArray());
        return frame;
    }

    private static Reader results(Reader reply) {
        assertEquals(Outcome.OK, Outcome.read(reply));
        reply.skip(4);
        return reply;
    }

    /** Asks each node in turn until the leader answers, and returns what follows the answer's number. */
    private Reader call(Writer frame) throws IOException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        for (int tries = 0; System.nanoTime() - deadlineNs < 0; tries++) {
            cluster().checkAlive();
            Reader answer = ask(1 + tries % 3, frame);
            if (answer != null) return answer;
        }
        throw new AssertionError("no leader answered");
    }

    private @Nullable Reader ask(int number, Writer frame) {
        try (Socket socket = greeted(number)) {
            socket.setSoTimeout(2000);
            socket.getOutputStream().write(framed(frame));
            Reader answer = next(socket);
            MessageType type = MessageType.read(answer);
            if (type != MessageType.REPLY && type != MessageType.JOINED) return null;
            answer.skip(type.isReply() ? 10 + ReplyHeader.BYTES : 10);
            return answer;
        } catch (IOException lost) {
            return null;
        }
    }

    private Socket open(int number) throws IOException {
        String address = cluster().address(number);
        return new Socket(
                InetAddress.getLoopbackAddress(), Integer.parseInt(address.substring(address.indexOf(':') + 1)));
    }

    private Socket greeted(int number) throws IOException {
        Socket socket = closing(open(number));
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write(BadInputTest.greeting(Link.Role.PROGRAM).toArray());
        next(socket);
        return socket;
    }

    private static byte[] framed(Writer frame) {
        return new Writer().bytes(frame.toArray()).toArray();
    }

    private static Reader next(Socket socket) throws IOException {
        int length = 0;
        while (length == 0) length = read(socket, 4).i32();
        return read(socket, length);
    }

    private static Reader read(Socket socket, int count) throws IOException {
        byte[] bytes = socket.getInputStream().readNBytes(count);
        if (bytes.length < count) throw new EOFException();
        return Reader.of(bytes);
    }
}
