package io.driftwood.transport;

import io.driftwood.wire.Writer;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The link to a node's address. It connects only when it is used, and backs off while that fails. */
final class DialedLink extends SocketLink {
    private static final Logger LOG = LoggerFactory.getLogger(DialedLink.class);
    private static final long MIN_BACKOFF_NS = 10_000_000;
    private static final long MAX_BACKOFF_NS = 250_000_000;
    private static final long LOOK_UP_EVERY_NS = 1_000_000_000;

    private final String address;
    private final BiConsumer<DialedLink, InetSocketAddress> dialer;
    /** An attempt is under way, or the back-off after one. */
    private boolean busy;

    private boolean wanted;
    private long backoffNs = MIN_BACKOFF_NS;
    private String lastRefusal = "";
    /** What its name stood for when it was last dialled. Null if the address is a number. */
    private @Nullable InetAddress dialledByName;

    DialedLink(SocketContext context, String address, BiConsumer<DialedLink, InetSocketAddress> dialer) {
        super(context, Role.NODE);
        this.dialer = dialer;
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
    public boolean sendLater(Writer frame) {
        return twin == null ? super.sendLater(frame) : twin.sendLater(frame);
    }

    @Override
    public void flush() {
        super.flush();
        if (twin != null) twin.flush();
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
        context.deferred.add(this::resolve);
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
            dialer.accept(this, new InetSocketAddress(literal, parsed.port()));
            return;
        }
        lookUp(found -> {
            dialledByName = found.isEmpty() ? null : found.get(0);
            if (dialledByName == null) closed();
            else dialer.accept(this, new InetSocketAddress(dialledByName, parsed.port()));
        });
    }

    private void lookUp(Consumer<List<InetAddress>> then) {
        context.helpers.execute(() -> {
            List<InetAddress> found = context.names.apply(Address.parse(address).host());
            context.loop.execute(() -> context.deferred.add(() -> then.accept(found)));
        });
    }

    /**
     * Another name may be only another spelling. But the node may also have moved, and another have taken its number
     * while an old answer of DNS was still cached. That connection would never fail, so the name is watched.
     */
    void answeredBy(String advertised) {
        if (connection != null && dialledByName != null && !advertised.equals(address)) closeWhenNameMoves(connection);
    }

    private void closeWhenNameMoves(LinkConnection open) {
        context.loop.schedule(LOOK_UP_EVERY_NS, () -> {
            if (connection != open) return;
            lookUp(found -> {
                if (connection != open) return;
                if (found.isEmpty() || found.contains(dialledByName)) closeWhenNameMoves(open);
                else open.close();
            });
        });
    }

    @Override
    void opened(LinkConnection opened) {
        super.opened(opened);
        wanted = false;
        backoffNs = MIN_BACKOFF_NS;
        lastRefusal = "";
    }

    @Override
    void closed() {
        super.closed();
        context.loop.schedule(backoffNs, () -> {
            busy = false;
            if (wanted) needsAttention();
        });
        backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    }

    void refused(String reason) {
        if (!reason.equals(lastRefusal)) LOG.warn("cannot connect to {}: {}", address, reason);
        lastRefusal = reason;
        if (reason.startsWith(Hello.BUSY)) return;
        if (!context.credentials.token().isEmpty() && !context.helpers.isShutdown())
            context.helpers.execute(context.credentials::readTokenAgain);
        context.loop.refused(address, reason);
    }

    @Override
    public String toString() {
        return address;
    }
}
