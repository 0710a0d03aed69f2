package io.driftwood.node;

import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeReport.Delays;
import io.driftwood.platform.Link;
import io.driftwood.wire.Refs;
import java.util.function.Supplier;

/** When to report to the coordinator, and which node that is thought to be. */
final class HeartbeatSender {
    /** A new coordinator is answered over this long for each node in the cluster, not by all at once. */
    private static final long SPREAD_NS_PER_NODE = 500_000;

    private final NodeContext self;
    private final DirectorySettings settings;
    private long dueNs;
    private long sentAtNs;
    private long heardAtNs;
    private long heardTerm;
    private long sentFingerprint;
    private Delays delays = Delays.NONE;
    private long tickedNs;
    /** The ticks since the last heartbeat, and how late they were in all. */
    private int ticks;

    private long lateNs;
    /** The sum over those ticks of the round trip that counts as this node's own. */
    private long ownRoundTripsNs;

    private long roundTripNs;
    /** When the first heartbeat that is still unanswered was sent. */
    private long unansweredSinceNs;

    /** The node that has not answered the latest heartbeat, or 0. */
    private int awaited;

    HeartbeatSender(NodeContext self) {
        this.self = self;
        settings = self.settings.directory();
        dueNs = self.loop.nanoTime();
        tickedNs = dueNs;
    }

    void ticked(long nowNs) {
        lateNs += Math.max(0, nowNs - tickedNs - settings.tickNs());
        // In a large cluster a heartbeat mostly waits in lines and at a relay, which would hide a slow machine's own
        // delay.
        long linkNs = self.router.linkRoundTripNs();
        ownRoundTripsNs += linkNs > 0 ? Math.min(linkNs, roundTripNs) : roundTripNs;
        ticks++;
        tickedNs = nowNs;
    }

    /** Between the last two heartbeats. */
    Delays delays() {
        return delays;
    }

    private int nodes() {
        return self.map().nodes().size();
    }

    /** Whether a coordinator has answered lately. */
    boolean isInTouch() {
        long quietNs = self.loop.nanoTime() - heardAtNs;
        return heardTerm != 0 && quietNs < settings.intervalNs(nodes()) + 3 * settings.heartbeatNs();
    }

    boolean isDue(long fingerprint) {
        return self.loop.nanoTime() - dueNs >= 0 || (awaited == 0 && fingerprint != sentFingerprint);
    }

    /** Notes that a report is being made now, and when to try again if it is not heard. */
    void sending(long fingerprint) {
        sentFingerprint = fingerprint;
        sentAtNs = self.loop.nanoTime();
        if (awaited == 0) unansweredSinceNs = sentAtNs;
        delays = new Delays(lateNs / Math.max(1, ticks), ticks == 0 ? delays.roundTripNs() : ownRoundTripsNs / ticks);
        lateNs = 0;
        ownRoundTripsNs = 0;
        ticks = 0;
        dueNs = sentAtNs + Math.max(settings.heartbeatNs(), settings.intervalNs(nodes()) / 4);
    }

    void send(Supplier<MembershipMessage> heartbeat) {
        if (awaited == self.routes.leader(Refs.DIRECTORY)) self.routes.suspect(Refs.DIRECTORY);
        if (self.routes.leader(Refs.DIRECTORY) == self.id()) self.routes.suspect(Refs.DIRECTORY);
        awaited = self.routes.leader(Refs.DIRECTORY);
        Link link = self.routes.toNode(awaited);
        if (link != null) link.send(heartbeat.get().frame());
    }

    void acknowledged(long term, int coordinator) {
        self.routes.redirect(Refs.DIRECTORY, term, coordinator);
        awaited = 0;
        heardTerm = term;
        heardAtNs = self.loop.nanoTime();
        roundTripNs = heardAtNs - unansweredSinceNs;
        dueNs = sentAtNs + settings.intervalNs(nodes()) - settings.tickNs() / 2;
    }

    /** Takes someone's word for who the coordinator is. */
    void redirect(long term, int coordinator) {
        boolean later = term > self.routes.term(Refs.DIRECTORY);
        boolean elsewhere = self.routes.redirect(Refs.DIRECTORY, term, coordinator);
        if (coordinator == 0 || !(later || elsewhere)) return;
        awaited = 0;
        long soonNs = self.loop.nanoTime() + self.loop.random().nextLong(1 + nodes() * SPREAD_NS_PER_NODE);
        if (soonNs - dueNs < 0) dueNs = soonNs;
    }
}
