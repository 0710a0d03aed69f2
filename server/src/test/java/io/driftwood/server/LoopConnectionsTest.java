package io.driftwood.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.transport.Address;
import io.driftwood.transport.Credentials;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.LoopMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** N8, on real sockets: a node of two loops, of which the second has the odd shards. */
class LoopConnectionsTest {
    private static final LoopMap LOOPS = new LoopMap(0, 2, new int[0], new byte[0]);

    private final BlockingQueue<String> answers = new LinkedBlockingQueue<>();
    private final MemoryBudget budget = new MemoryBudget();
    private volatile boolean isOpen;

    private final class Party implements Actor {
        private final BiConsumer<Link, Reader> onFrame;

        Party(BiConsumer<Link, Reader> onFrame) {
            this.onFrame = onFrame;
        }

        @Override
        public void receive(Link from, Reader frame) {
            onFrame.accept(from, frame);
        }

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            return false;
        }

        @Override
        public LoopMap loops() {
            return LOOPS;
        }

        @Override
        public boolean opensOtherLoops() {
            return isOpen;
        }
    }

    private Party answering(String name) {
        return new Party((from, _) -> from.send(new Writer().string(name)));
    }

    @Test
    void aFrameGoesToItsShardsLoopOnceThatIsAllowed() throws InterruptedException {
        play(Credentials.NONE, Credentials.NONE);
    }

    @Test
    void soItDoesWithTls(@TempDir Path directory) throws IOException, InterruptedException {
        Certificates.make(directory, Duration.ofDays(1));
        play(Credentials.ofNode(directory.resolve("node")), Credentials.ofToken(directory.resolve("program")));
    }

    private void play(Credentials ofNode, Credentials ofProgram) throws InterruptedException {
        try (var main = EventLoop.forNode(new Address("127.0.0.1", 0), "node:1", ofNode, budget);
                var second = main.sibling("second");
                var program = EventLoop.forClient("program", Link.Role.PROGRAM, ofProgram)) {
            main.start(() -> answering("main"));
            second.start(() -> answering("second"));
            String address = "127.0.0.1:" + main.port();
            program.spreadOverLoops(true);
            program.start(() -> new Party(
                    (from, frame) -> answers.add(from == program.link(address) ? frame.string() : "another link")));

            for (int i = 0; i < 20; i++) assertEquals("main", ask(program, address, 1));
            long oneConnection = connectionBytes();

            isOpen = true;
            awaitAnswer("second", program, address);
            for (int shard = 0; shard < 20; shard++)
                assertEquals(shard % 2 == 0 ? "main" : "second", ask(program, address, shard));
            assertEquals(2 * oneConnection, connectionBytes());

            isOpen = false;
            second.close();
            awaitAnswer("main", program, address);
            assertEquals("main", ask(program, address, 1));
            assertEquals(oneConnection, connectionBytes());
        }
    }

    private long connectionBytes() {
        return budget.usage().get(MemoryBudget.Use.CONNECTIONS.ordinal()).bytes();
    }

    /** A frame that is sent as a connection closes is lost. */
    private void awaitAnswer(String loop, EventLoop program, String address) throws InterruptedException {
        for (long endNs = System.nanoTime() + 60_000_000_000L; System.nanoTime() < endNs; Thread.sleep(10)) {
            if (loop.equals(ask(program, address, 1))) return;
        }
        throw new AssertionError("no answer from the " + loop + " loop");
    }

    private @Nullable String ask(EventLoop program, String address, int shard) throws InterruptedException {
        program.execute(() -> program.link(address)
                .send(new Writer().begin(MessageType.READ, shard).bytes(new byte[40_000])));
        return answers.poll(10, TimeUnit.SECONDS);
    }
}
