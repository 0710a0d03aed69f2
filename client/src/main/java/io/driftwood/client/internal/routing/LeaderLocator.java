package io.driftwood.client.internal.routing;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.platform.Link;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.RoundTrip;
import io.driftwood.wire.Routes;
import io.driftwood.wire.message.RedirectMessage;
import org.jspecify.annotations.Nullable;

/**
 * Whether one shard is answering, and the search for its leader when it is not (R7). It is a timeout failure detector
 * whose patience follows the measured round trip, as TCP's does.
 *
 * <p>The search sends an empty READ to every member. It costs a few bytes, carries no reference and has no effect; a
 * leader answers it, and anyone else redirects. Requests stay behind until it has been answered, so they can be refused.
 */
public final class LeaderLocator {
    private static final long MIN_PATIENCE_NS = 50 * MS;
    private static final long MAX_PATIENCE_NS = 300 * MS;
    private static final long SEARCH_NS = 20 * MS;

    /** For so long after it has heard of a new term, the search goes on at every tick: a leader is about to serve. */
    private static final long ELECTION_NS = 100 * MS;

    private static final long MAX_CONGESTED_PATIENCE_NS = 2000 * MS;
    private static final int CONGESTED_ROUND_TRIPS = 10;
    private static final int USUAL_ROUND_TRIPS = 4;

    /** With no more shards in use than this, a long round trip is not of the program's own making. */
    private static final int FEW_SHARDS = 32;

    private static final int FEW_SILENT = 8;

    /** A leader that is silent for so long has probably stopped. */
    private static final long STOPPED_NS = 150 * MS;

    /** For so long after that, its node is not relied on, and nor are other nodes to know who has taken over. */
    private static final long WARY_NS = 1000 * MS;

    private final ProgramLoop loop;
    private final ClusterMapCache maps;
    private final LeaderLocators all;
    private final int shard;
    private final Pinger pinger;

    private final Routes routes;

    private boolean silent;
    private boolean expecting;
    private long quietSinceNs;
    private long nextSearchNs;
    private long term;
    private long queueingNs;
    private long electionEndsNs;
    private int doubtedNode;
    private long waryUntilNs;
    private final RoundTrip roundTrip = RoundTrip.toShard();

    /** Whoever talks to the shard. */
    public interface Pinger {
        /** Sends an empty READ. */
        void ping(Link member);

        /** From now on {@link LeaderLocator#tick} must be called, for as long as the locator needs watching. */
        void tickSoon();
    }

    LeaderLocator(ProgramLoop loop, ClusterMapCache maps, LeaderLocators all, int shard, Pinger pinger) {
        this.loop = loop;
        this.maps = maps;
        this.all = all;
        this.shard = shard;
        this.pinger = pinger;
        routes = maps.routes();
        electionEndsNs = loop.now();
        waryUntilNs = loop.now();
    }

    /** Whether its leader has seemed to have stopped, now or a moment ago. */
    public boolean hasLatelyStopped() {
        return loop.now() - waryUntilNs < 0;
    }

    /** Whether the node is the latest that has seemed so, as the leader of any shard. */
    public boolean hasLatelyStopped(int node) {
        LeaderLocator latest = all.latestStopped;
        return latest != null && latest.doubtedNode == node && latest.hasLatelyStopped();
    }

    public boolean isSilent() {
        return silent;
    }

    /** How long it has been silent, or 0. */
    public long silentNs() {
        return silent ? loop.now() - quietSinceNs : 0;
    }

    public boolean needsWatching() {
        return silent || expecting;
    }

    /** How long an answer may take before it is missed. */
    long patienceNs() {
        // The slowest machine is then several times slower than usual, and every program would repeat itself to it.
        if (isCongested()) return Math.min(MAX_CONGESTED_PATIENCE_NS, CONGESTED_ROUND_TRIPS * roundTripNs());
        long ownNs = Math.max(MIN_PATIENCE_NS, Math.min(MAX_PATIENCE_NS, 3 * roundTripNs()));
        ownNs = Math.max(ownNs, Math.min(MAX_CONGESTED_PATIENCE_NS, 3 * queueingNs));
        // Among many shards, most have few samples or none. A slow program would doubt them all, and search for each.
        return hasManyShards() ? Math.max(ownNs, USUAL_ROUND_TRIPS * all.roundTrip.usualNs()) : ownNs;
    }

    /** Whether something sent for the given time, at the given instant, has waited long enough to go again. */
    public boolean isLost(long sentNs, int sendings) {
        return loop.now() - sentNs > patienceNs() << Math.min(sendings, 4);
    }

    /** Then the round trip is mostly queues of packets, to which repeating anything adds. */
    private boolean isCongested() {
        return roundTrip.isCongested() && hasManyShards();
    }

    private boolean hasManyShards() {
        return all.count() > FEW_SHARDS;
    }

    /**
     * I4: whether the program has so many thin links that shards had better pass its reads on. Not while any shard has lately
     * stopped, since other nodes may not yet know who has taken over.
     */
    public boolean isShortOfPackets() {
        LeaderLocator stopped = all.latestStopped;
        return arePacketsDear() && (stopped == null || !stopped.hasLatelyStopped());
    }

    public boolean arePacketsDear() {
        return routes.arePacketsDear();
    }

    public boolean isFar() {
        return roundTrip.isFar();
    }

    public long roundTripNs() {
        return roundTrip.usualNs();
    }

    /** @param isQueueing the shard says that it has a queue, to which all its programs' searches would add (A5) */
    public void measured(long sampleNs, boolean isQueueing) {
        queueingNs = isQueueing ? sampleNs : 0;

        roundTrip.add(sampleNs, MAX_PATIENCE_NS);
        all.roundTrip.add(sampleNs, MAX_PATIENCE_NS);
    }

    /** The supposed leader. */
    public @Nullable Link leader() {
        return routes.toLeader(shard);
    }

    public int leaderNode() {
        return routes.leader(shard);
    }

    /** The nodes that should have a member. It is the same array until the map changes. */
    public int[] members() {
        return routes.members(shard);
    }

    public @Nullable Link toNode(int node) {
        return routes.toNode(node);
    }

    /** True if it changes the guess. */
    public boolean redirected(Link from, RedirectMessage redirect) {
        if (silent && redirect.term() > Math.max(term, routes.term(shard))) {
            term = redirect.term();
            electionEndsNs = loop.now() + ELECTION_NS;
            nextSearchNs = loop.now() + crowdingNs();
        }
        return maps.redirected(shard, from, redirect);
    }

    /** Something has been sent that calls for an answer. */
    public void expect() {
        if (!expecting && !silent) quietSinceNs = loop.now();
        expecting = true;
        pinger.tickSoon();
    }

    /** Asks the supposed leader for a sign of life, unless one is on its way. */
    public void check() {
        if (needsWatching()) return;
        Link leader = leader();
        if (leader != null) pinger.ping(leader);
        expect();
    }

    /** The supposed leader is not there, or does not lead. */
    public void doubt() {
        if (silent) return;
        if (!expecting) quietSinceNs = loop.now();
        if (!hasLatelyStopped()) doubtedNode = leaderNode();
        silent = true;
        all.silent++;
        nextSearchNs = loop.now() + crowdingNs();
        pinger.tickSoon();
    }

    /** There is a new way to the supposed leader. */
    public void searchNow() {
        nextSearchNs = loop.now();
    }

    /** Many silent shards mean an overloaded network more often than as many failovers, and searching adds to it. */
    private long crowdingNs() {
        return Math.min(1000 * MS, Math.max(0, all.silent - FEW_SILENT) * 2L * MS);
    }

    /** Only a leader answers, so this node is one, or was a moment ago. */
    public void heard(Link from, boolean stillExpecting) {
        if (silent && from != leader())
            for (int node : routes.members(shard))
                if (routes.toNode(node) == from) routes.redirect(shard, routes.term(shard), node);
        if (silent) all.silent--;
        Invariants.check(all.silent >= 0, "each silent shard is counted once");
        silent = false;
        expecting = stillExpecting;
        quietSinceNs = loop.now();
    }

    public void tick(boolean hasWork) {
        long nowNs = loop.now();
        if (expecting && nowNs - quietSinceNs > patienceNs()) doubt();
        if (silent && !hasWork && leader() == null) {
            // The map has no such shard, as when a ticket's bytes were altered. New work would begin the search again.
            all.silent--;
            silent = false;
            expecting = false;
        }
        if (!silent || nowNs - nextSearchNs < 0) return;
        // A failover takes a few hundred milliseconds. After that, look less often, and less still for nobody.
        long silentNs = silentNs();
        if (silentNs > STOPPED_NS) {
            waryUntilNs = nowNs + WARY_NS;
            all.latestStopped = this;
        }
        long usualNs = Math.max(SEARCH_NS, Math.min(silentNs / 16, hasWork ? 100 * MS : 1000 * MS));
        nextSearchNs = nowNs + (hasWork && nowNs - electionEndsNs < 0 ? 0 : usualNs);
        nextSearchNs +=
                crowdingNs() + Math.max(isCongested() ? roundTripNs() : 0, Math.min(queueingNs, MAX_PATIENCE_NS));
        Link leader = leader();
        if (leader != null) pinger.ping(leader);
        for (int node : routes.members(shard)) {
            Link member = routes.toNode(node);
            if (member != null && member != leader) pinger.ping(member);
        }
        if (silentNs > WARY_NS) maps.unlistedMembers(shard).forEach(pinger::ping);
        if (leader == null || silentNs > 500 * MS) maps.refresh();
    }
}
