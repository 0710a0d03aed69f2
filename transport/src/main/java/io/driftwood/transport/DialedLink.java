package io.driftwood.transport;

import io.driftwood.wire.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The link to a node's address. It connects only when it is used, in rounds, and backs off while those fail.
 *
 * <ol>
 *   <li>A round begins with the addresses that the name last had, and has it looked up again meanwhile. It waits for
 *       that only if it has none.
 *   <li>It dials the one that last worked. It dials the next when that has failed, or has had a quarter of a second, as RFC 8305
 *       does. The first to be welcomed is kept.
 *   <li>Last comes the address from which the node itself has a connection to us, which needs no DNS at all.
 *   <li>A node that goes by another name may have taken an address that ours has given up. That connection would never fail, so
 *       it is kept only for as long as the name leads there, and never if the map has both names. DNS may be stale for long, and a
 *       link whose pings are answered takes no detour (N6).
 *   <li>A dial that is slow has failed, so that the next finds at once when a partition ends. But a client keeps one such dial open beside
 *       the later ones, in case the way is only long. A node does not, since its peer would take the later ones for its replacements.
 * </ol>
 */
final class DialedLink extends SocketLink {
    private static final Logger LOG = LoggerFactory.getLogger(DialedLink.class);
    private static final long MIN_BACKOFF_NS = 10_000_000;
    private static final long MAX_BACKOFF_NS = 250_000_000;
    private static final long NEXT_ADDRESS_NS = 250_000_000;
    private static final long MAX_WATCH_GAP_NS = 4 * KnownName.LOOK_UP_EVERY_NS;

    final String address;
    private final Consumer<Attempt> dialer;

    /** Null if the address is a number, or before the first round. */
    private @Nullable KnownName name;

    private @Nullable Round round;
    /** It is connected, or a round is under way, or the back-off after one. */
    private boolean busy;

    /** Step 5. */
    private @Nullable Attempt patient;

    private boolean wanted;
    private long backoffNs = MIN_BACKOFF_NS;
    private String lastRefusal = "";
    private String cluster = "";
    private long clusterId;
    private @Nullable InetAddress lastGood;

    /** While it is turned away, it shows in turn the current token and the last that was welcomed. */
    private boolean showsWelcomedToken;

    /** Whether a node has ever answered that calls itself by this very address. */
    private boolean isANodesOwnName;

    /** What the node that is connected calls itself. */
    private String reached = "";

    DialedLink(SocketContext context, String address, Consumer<Attempt> dialer) {
        super(context, Role.NODE);
        this.dialer = dialer;
        this.address = address;
    }

    @Override
    public Role role() {
        return Role.NODE;
    }

    @Override
    public String clusterName() {
        return cluster;
    }

    @Override
    public long clusterId() {
        return clusterId;
    }

    @Override
    public boolean isLoopback() {
        InetAddress number = Address.parse(address).number();
        if (number != null) return number.isLoopbackAddress();
        return name != null
                && !name.addresses().isEmpty()
                && name.addresses().stream().allMatch(InetAddress::isLoopbackAddress);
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
        context.deferred.add(this::beginRound);
    }

    private void beginRound() {
        if (connection != null) return;
        Address parsed;
        try {
            parsed = Address.parse(address);
        } catch (IllegalArgumentException e) {
            refused(String.valueOf(e.getMessage()));
            closed();
            return;
        }
        if (name == null && parsed.number() == null) {
            name = context.names.of(parsed.host());
            name.listen(this::lookedUp);
        }
        if (name != null) name.refresh();
        round = new Round(parsed);
        round.dialNext();
    }

    private void lookedUp() {
        if (round != null) round.goOn();
        else if (connection != null && !reached.equals(address) && !nameLeadsTo(lastGood)) connection.close();
    }

    private boolean nameLeadsTo(@Nullable InetAddress host) {
        return name == null || name.addresses().contains(Objects.requireNonNull(host));
    }

    /** One try at each address. */
    private final class Round {
        private final Address target;
        private final Set<InetAddress> tried = new HashSet<>();
        private final Set<String> refusals = new TreeSet<>();
        private int underWay;
        private boolean hasWaited;

        Round(Address target) {
            this.target = target;
        }

        private @Nullable InetAddress untried() {
            if (name == null) return tried.isEmpty() ? target.number() : null;
            List<InetAddress> hosts = new ArrayList<>(name.addresses());
            if (lastGood != null && hosts.remove(lastGood)) hosts.add(0, lastGood);
            InetSocketAddress caller = context.callers.get(address);
            if (caller != null) hosts.add(caller.getAddress());
            hosts.removeAll(tried);
            return hosts.isEmpty() ? null : hosts.get(0);
        }

        /** Never from within a connection's own call, and never many in one turn. */
        void goOn() {
            context.deferred.add(this::dialNext);
        }

        void dialNext() {
            if (round != this) return;
            InetAddress host = untried();
            if (host != null) {
                tried.add(host);
                underWay++;
                dialer.accept(new Attempt(this, new InetSocketAddress(host, target.port())));
                if (untried() != null) context.loop.schedule(NEXT_ADDRESS_NS, this::goOn);
            } else if (tried.isEmpty() && !hasWaited && name != null && name.isBeingLookedUp()) {
                // The next round asks again, in case the question was lost.
                hasWaited = true;
                context.loop.schedule(KnownName.LOOK_UP_EVERY_NS, this::goOn);
            } else if (underWay == 0) {
                fail();
            }
        }

        void attemptFailed() {
            underWay--;
            if (round != this) return;
            if (untried() != null) goOn();
            else if (underWay == 0) fail();
        }

        private void fail() {
            round = null;
            String trouble = name == null ? null : name.trouble();
            if (!refusals.isEmpty()) refused(String.join("; ", refusals));
            else if (trouble != null) context.unresolved(address, trouble);
            closed();
        }
    }

    /** One connection that is being made for the link. It ends by {@link #isKept} being true, or by {@link #failed}. */
    final class Attempt {
        final InetSocketAddress to;
        final String token = showsWelcomedToken
                ? context.credentials.welcomedToken()
                : context.credentials.current().token();
        private final Round of;

        private Attempt(Round of, InetSocketAddress to) {
            this.of = of;
            this.to = to;
        }

        DialedLink link() {
            return DialedLink.this;
        }

        void refused(String reason) {
            if (patient != this) of.refusals.add(reason);
            else if (connection == null) DialedLink.this.refused(reason);
        }

        void failed() {
            if (patient == this) patient = null;
            else of.attemptFailed();
        }

        /** Step 5: it has had its time. False if it is to be closed. */
        boolean goesOnPatiently() {
            if (patient != null || round != of || context.hello.role() == Role.NODE) return false;
            patient = this;
            of.attemptFailed();
            return true;
        }

        boolean isPatient() {
            return patient == this;
        }

        /** A node of this name has welcomed it. If this is true, the link is to be opened with it at once. */
        boolean isKept(String advertised, String itsCluster, long itsClusterId) {
            boolean isNeeded = patient == this ? connection == null : round == of;
            if (!isNeeded || context.names.areTwoNodes(address, advertised)) return false;
            boolean isThatNode = advertised.equals(address);
            // Step 4. A name that was a node's own is far likelier to have moved than to be spelt anew.
            boolean isInDoubt = name != null && isANodesOwnName && !name.isFresh();
            if (!isThatNode && (isInDoubt || !nameLeadsTo(to.getAddress()))) return false;
            round = null;
            if (patient == this) patient = null;
            cluster = itsCluster;
            clusterId = itsClusterId;
            lastGood = to.getAddress();
            reached = advertised;
            isANodesOwnName |= isThatNode;
            return true;
        }
    }

    @Override
    void opened(LinkConnection opened) {
        super.opened(opened);
        showsWelcomedToken = false;
        busy = true;
        wanted = false;
        backoffNs = MIN_BACKOFF_NS;
        lastRefusal = "";
        if (name != null && !reached.equals(address)) watch(name, opened, KnownName.LOOK_UP_EVERY_NS);
    }

    private void watch(KnownName watched, LinkConnection open, long gapNs) {
        context.loop.schedule(gapNs, () -> {
            if (connection != open) return;
            watched.refresh();
            // A seed is dialled before there is a map.
            if (context.names.areTwoNodes(address, reached)) open.close();
            else watch(watched, open, Math.min(2 * gapNs, MAX_WATCH_GAP_NS));
        });
    }

    @Override
    void closed() {
        super.closed();
        context.loop.schedule(backoffNs, () -> {
            if (connection != null || round != null) return; // The patient dial has cut this back-off short.
            busy = false;
            if (wanted) needsAttention();
        });
        backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
    }

    private void refused(String reason) {
        if (!reason.equals(lastRefusal))
            LoopThread.callBack(() -> LOG.warn("cannot connect to {}: {}", address, reason));
        lastRefusal = reason;
        if (reason.startsWith(Hello.BUSY)) return;
        showsWelcomedToken = !showsWelcomedToken;
        if (!context.credentials.current().token().isEmpty() && !context.helpers.isShutdown())
            context.helpers.execute(context.credentials::reload);
        context.refused(address, reason);
    }

    @Override
    public String toString() {
        return address;
    }
}
