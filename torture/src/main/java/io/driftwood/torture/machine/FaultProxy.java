package io.driftwood.torture.machine;

import io.driftwood.torture.record.Clock;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The network. Each node advertises an address that the proxy answers, and the proxy copies bytes to and
 * from the node's real one, under whatever rules are in force. It needs no privileges.
 */
public final class FaultProxy {
    private static final int RETRANSMIT_MS = 200;
    private static final long GIVE_UP_NS = TimeUnit.SECONDS.toNanos(20);

    private final SocketOwners socketOwners = new SocketOwners();
    private final List<Rule> rules = new CopyOnWriteArrayList<>();

    /** What happens to bytes on their way. */
    public sealed interface LinkFault {
        /** They wait, and arrive late when the cut heals, as with TCP; or then the connection is reset. */
        record Cut(boolean resetAfter) implements LinkFault {}

        record Delay(int maxMs) implements LinkFault {}

        /** Loss, as it looks from above TCP: stalls for retransmission, and now and then a broken connection. */
        record Loss(double chance) implements LinkFault {}
    }

    /** It applies to bytes from any process in one set to any in the other, whichever opened the connection. */
    public record Rule(Set<String> from, Set<String> to, LinkFault linkFault) {}

    public void impose(List<Rule> more) {
        rules.addAll(more);
    }

    public synchronized void lift(List<Rule> imposed) {
        imposed.forEach(rules::remove);
        notifyAll();
    }

    /** False if it is still in force when TCP would have given up. Peers keep redialling, so some limit is needed. */
    private synchronized boolean awaitLifted(Rule rule) {
        for (long end = System.nanoTime() + GIVE_UP_NS; rules.contains(rule); ) {
            long leftNs = end - System.nanoTime();
            if (leftNs <= 0) return false;
            try {
                TimeUnit.NANOSECONDS.timedWait(this, leftNs);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
        return true;
    }

    void introduce(String name, Process process) {
        socketOwners.add(name, process);
    }

    /** Answers for a node until the result is closed. After that, callers are refused, as by a dead process. */
    Closeable answer(String node, InetSocketAddress advertised, InetSocketAddress real) {
        try {
            ServerSocket listener = new ServerSocket();
            listener.setReuseAddress(true);
            listener.bind(advertised, 256);
            CompletableFuture<Void> acceptor = CompletableFuture.runAsync(
                    () -> accept(listener, node, real),
                    task -> Thread.ofPlatform().daemon().name("answer-" + node).start(task));
            return () -> {
                listener.close();
                acceptor.join(); // the kernel keeps the port until this has left accept, and a restart needs it at once
            };
        } catch (IOException e) {
            throw new UncheckedIOException("can't listen on " + advertised, e);
        }
    }

    private void accept(ServerSocket listener, String node, InetSocketAddress real) {
        while (!listener.isClosed()) {
            try {
                Connection connection = new Connection(listener.accept(), node);
                Thread.ofPlatform().daemon().start(() -> connection.run(real));
            } catch (IOException e) {
                Clock.sleepMs(1); // closed, or out of descriptors for the moment
            }
        }
    }

    private final class Connection {
        private final long acceptedAtNs = System.nanoTime();
        private final Socket near;
        private final Socket far = new Socket();
        private final String node;
        private volatile @Nullable String caller;

        Connection(Socket near, String node) {
            this.near = near;
            this.node = node;
        }

        void run(InetSocketAddress real) {
            try {
                far.connect(real, 30_000);
                near.setTcpNoDelay(true);
                far.setTcpNoDelay(true);
            } catch (IOException e) {
                hangUp();
                return;
            }
            Thread.ofPlatform().daemon().start(() -> copy(far, near));
            copy(near, far);
        }

        private void copy(Socket source, Socket sink) {
            byte[] buffer = new byte[128 << 10];
            try {
                InputStream in = source.getInputStream();
                OutputStream out = sink.getOutputStream();
                for (int length = in.read(buffer); ; length = in.read(buffer)) {
                    // The end of the stream is held up like any byte: across a cut, nobody hears of a crash.
                    if (!rules.isEmpty() && !suffer(source == near) || length < 0) break;
                    out.write(buffer, 0, length);
                }
                hangUp();
            } catch (IOException e) {
                hangUp();
            }
        }

        /** Holds the bytes up as the rules say. False if the connection is to break instead. */
        private boolean suffer(boolean towardsNode) {
            String other = caller;
            if (other == null) caller = other = socketOwners.of(near, acceptedAtNs);
            if (other.equals(SocketOwners.NOBODY)) return false;
            ThreadLocalRandom random = ThreadLocalRandom.current();
            for (Rule rule : rules) {
                if (!rule.from().contains(towardsNode ? other : node)) continue;
                if (!rule.to().contains(towardsNode ? node : other)) continue;
                switch (rule.linkFault()) {
                    case LinkFault.Cut(boolean resetAfter) -> {
                        return awaitLifted(rule) && !resetAfter && suffer(towardsNode);
                    }
                    case LinkFault.Delay(int maxMs) -> Clock.sleepMs(random.nextInt(maxMs + 1));
                    case LinkFault.Loss(double chance) -> {
                        if (random.nextDouble() < chance / 5) return false;
                        if (random.nextDouble() < chance) Clock.sleepMs(RETRANSMIT_MS);
                    }
                }
            }
            return true;
        }

        private void hangUp() {
            try (near;
                    far) {
                caller = SocketOwners.NOBODY;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
