package io.driftwood.transport;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.wire.Reader;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/**
 * What a packet, a wake-up and TLS cost a loop, for the simulator's cost model. It is a measurement, not a test:
 * journal/simulated-latency.md says how to run it.
 *
 * <p>A program sends one frame on each of its links, a node returns them, and then both sleep. With one link each packet has a
 * wake-up to itself, and with many they share one. The difference is the price of waking. The large frames are like those
 * of a small cluster at its limit.
 */
final class LoopPrices {
    private static final long GAP_PER_LINK_NS = 100_000;

    private LoopPrices() {}

    private record Peer(boolean echoes) implements Actor {
        @Override
        public void receive(Link from, Reader frame) {
            if (echoes) from.send(frame.array(), frame.position(), frame.remaining());
        }

        @Override
        public void disconnected(Link link) {}

        @Override
        public boolean endTurn() {
            return false;
        }
    }

    private record Load(int links, int frameBytes) {}

    private record Reading(long cpuNs, Traffic traffic) {
        static Reading of(EventLoop loop) {
            return CompletableFuture.supplyAsync(
                            () -> new Reading(
                                    ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), loop.traffic()),
                            loop)
                    .join();
        }

        String since(Reading before) {
            double packets = traffic.packetsSent() - before.traffic.packetsSent();
            return String.format(
                    Locale.ROOT,
                    "%5.1f us and %.2f turns",
                    (cpuNs - before.cpuNs) / packets / 1000,
                    (traffic.turns() - before.traffic.turns()) / packets);
        }
    }

    /** The argument is a directory that {@code driftwood certs} has made. */
    public static void main(String[] arguments) throws InterruptedException {
        Path certificates = Path.of(arguments[0]);
        Load many = new Load(64, 300);
        for (Load load : List.of(many, many, new Load(1, 300), new Load(8, 40_000))) {
            measure("plain", load, Credentials.NONE, Credentials.NONE);
            measure(
                    "TLS",
                    load,
                    Credentials.ofNode(certificates.resolve("node")),
                    Credentials.ofToken(certificates.resolve("program")));
        }
    }

    private static void measure(String name, Load load, Credentials ofNode, Credentials ofProgram)
            throws InterruptedException {
        try (EventLoop node = EventLoop.forNode(Address.parse("0.0.0.0:0"), "127.0.0.1:1", ofNode);
                EventLoop program = EventLoop.forClient("program", Link.Role.PROGRAM, ofProgram)) {
            node.start(() -> new Peer(true));
            program.start(() -> new Peer(false));
            program.execute(() -> sendForEver(program, load.links, new byte[load.frameBytes], node.port()));
            Thread.sleep(3000);
            Reading nodeBefore = Reading.of(node);
            Reading programBefore = Reading.of(program);
            Thread.sleep(2000);
            System.out.printf(
                    "%-5s %2d links, for %5d bytes each way: the node %s, the program %s%n",
                    name,
                    load.links,
                    load.frameBytes,
                    Reading.of(node).since(nodeBefore),
                    Reading.of(program).since(programBefore));
        }
    }

    private static void sendForEver(EventLoop program, int links, byte[] frame, int port) {
        for (int i = 1; i <= links; i++)
            program.link("127.0.0." + i + ":" + port).send(frame, 0, frame.length);
        program.schedule(links * GAP_PER_LINK_NS, () -> sendForEver(program, links, frame, port));
    }
}
