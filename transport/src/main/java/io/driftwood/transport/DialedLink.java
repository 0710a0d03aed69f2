package io.driftwood.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The link to a node's address. It connects only when it is used, and backs off while that fails. */
final class DialedLink extends SocketLink {
    private static final Logger LOG = LoggerFactory.getLogger(DialedLink.class);
    private static final long MIN_BACKOFF_NS = 10_000_000;
    private static final long MAX_BACKOFF_NS = 250_000_000;

    private final String address;
    /** An attempt is under way, or the back-off after one. */
    private boolean busy;

    private boolean wanted;
    private long backoffNs = MIN_BACKOFF_NS;
    private String lastRefusal = "";

    DialedLink(Sockets sockets, String address) {
        super(sockets);
        this.address = address;
    }

    @Override
    public Role role() {
        return Role.NODE;
    }

    @Override
    public boolean send(byte[] frame, int offset, int length) {
        return twin == null ? super.send(frame, offset, length) : twin.send(frame, offset, length);
    }

    @Override
    public int queuedBytes() {
        return twin == null ? super.queuedBytes() : twin.queuedBytes();
    }

    @Override
    public boolean isConnected() {
        if (connection == null) needsAttention();
        return connection != null;
    }

    @Override
    boolean isGone() {
        return false;
    }

    @Override
    void connect() {
        wanted = busy;
        if (busy) return;
        busy = true;
        sockets.deferred.add(this::resolve);
    }

    private void resolve() {
        Address parsed;
        try {
            parsed = Address.parse(address);
        } catch (IllegalArgumentException e) {
            refused(String.valueOf(e.getMessage()));
            closed();
            return;
        }
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(parsed.host());
        if (literal != null) {
            sockets.dial(this, new InetSocketAddress(literal, parsed.port()));
            return;
        }
        sockets.helpers.execute(() -> {
            InetSocketAddress resolved = parsed.resolve();
            sockets.loop.execute(() -> sockets.deferred.add(() -> dial(resolved)));
        });
    }

    private void dial(InetSocketAddress resolved) {
        if (resolved.isUnresolved()) closed();
        else sockets.dial(this, resolved);
    }

    @Override
    void opened(TcpConnection opened) {
        super.opened(opened);
        wanted = false;
        backoffNs = MIN_BACKOFF_NS;
        lastRefusal = "";
    }

    @Override
    void closed() {
        super.closed();
        sockets.loop.schedule(backoffNs, () -> {
            busy = false;
            if (wanted) needsAttention();
        });
        backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    }

    void refused(String reason) {
        if (!reason.equals(lastRefusal)) LOG.warn("cannot connect to {}: {}", address, reason);
        lastRefusal = reason;
        sockets.loop.refused(address, reason);
    }

    @Override
    public String toString() {
        return address;
    }
}
