package io.driftwood.embedded;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A port that no other embedded cluster takes, in this JVM or another, even while its node is stopped and it looks free.
 * Nodes have even ports, and each is reserved by listening on the odd one above it.
 */
final class ReservedPort {
    // Below the ports that systems give to outgoing connections, so that a stopped node finds its own free again.
    private static final int LOWEST_PORT = 21_000;
    private static final int HIGHEST_PORT = 32_000;

    private final ServerSocket above;

    private ReservedPort(ServerSocket above) {
        this.above = above;
    }

    static ReservedPort reserve() {
        for (int tries = 0; tries < 1000; tries++) {
            int port = 2 * ThreadLocalRandom.current().nextInt(LOWEST_PORT / 2, HIGHEST_PORT / 2);
            // The reservation comes first, since to try somebody else's port could keep their node from starting on it.
            try {
                var reserved = new ReservedPort(listen(port + 1));
                if (isFree(port)) return reserved;
                reserved.release();
            } catch (IOException taken) {
                // Another may be free.
            }
        }
        throw new IllegalStateException("cannot listen on any port from " + LOWEST_PORT + " to " + HIGHEST_PORT);
    }

    private static boolean isFree(int port) {
        try (var _ = listen(port)) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    }

    int number() {
        return above.getLocalPort() - 1;
    }

    void release() {
        try {
            above.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
