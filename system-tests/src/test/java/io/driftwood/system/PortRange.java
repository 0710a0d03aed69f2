package io.driftwood.system;

import io.driftwood.admin.local.ClusterPlan;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Ports that no other test on this machine uses, whatever JVM it runs in. A killed node's port looks free, so a range is
 * claimed by listening on the port just below it.
 */
public final class PortRange implements AutoCloseable {
    private static final int FIRST_PORT = 11_000;
    private static final int LAST_PORT = 16_999;
    private static final int PORTS_EACH = 50;

    /** A socket that nothing refers to would be closed. */
    private static final Queue<PortRange> HELD_UNTIL_EXIT = new ConcurrentLinkedQueue<>();

    private final ServerSocket claim;

    private PortRange(ServerSocket claim) {
        this.claim = claim;
    }

    public static PortRange claim() {
        for (int port = FIRST_PORT; port < LAST_PORT; port += PORTS_EACH) {
            try {
                return new PortRange(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
            } catch (IOException taken) {
                // The next may be free.
            }
        }
        throw new IllegalStateException("every range of ports from " + FIRST_PORT + " to " + LAST_PORT + " is taken");
    }

    /** A plan on ports that are its own until this JVM ends. */
    static ClusterPlan planOnOwnPorts(Path directory, int nodes) {
        PortRange ports = claim();
        HELD_UNTIL_EXIT.add(ports);
        return ports.plan(directory, nodes);
    }

    public int lowest() {
        return claim.getLocalPort() + 1;
    }

    public ClusterPlan plan(Path directory, int nodes) {
        return new ClusterPlan(directory, nodes).freePorts(lowest(), claim.getLocalPort() + PORTS_EACH - 1);
    }

    @Override
    public void close() throws IOException {
        claim.close();
    }
}
