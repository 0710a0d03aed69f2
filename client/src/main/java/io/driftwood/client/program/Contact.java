package io.driftwood.client.program;

import static io.driftwood.client.program.Program.MS;

import io.driftwood.platform.Link;
import io.driftwood.wire.RoundTrip;
import io.driftwood.wire.Routes;
import org.jspecify.annotations.Nullable;

/**
 * Whether one shard is answering, and the search for its leader when it is not (R7).
 *
 * <p>The search sends an empty READ to every member. It costs a few bytes, carries no reference and has no effect; a
 * leader answers it, and anyone else redirects. Requests stay behind until it has been answered, so they can be refused.
 */
final class Contact {
    private static final long LEAST_PATIENCE_NS = 50 * MS;
    private static final long MOST_PATIENCE_NS = 300 * MS;
    private static final long SEARCH_NS = 20 * MS;
    private static final long MOST_CONGESTED_PATIENCE_NS = 2000 * MS;
    private static final int CONGESTED_ROUND_TRIPS = 10;
    private static final int USUAL_ROUND_TRIPS = 4;

    /** With no more shards in use than this, a long round trip is not of the program's own making. */
    private static final int FEW_LANES = 32;

    private static final int FEW_SILENT = 8;

    private final Program program;
    private final Routes routes;
    private final Lane lane;

    private boolean silent;
    private boolean expecting;
    private long quietSinceNs;
    private long nextSearchNs;
    private final RoundTrip roundTrip = RoundTrip.toShard();

    Contact(Program program, Lane lane) {
        this.program = program;
        this.routes = program.routes;
        this.lane = lane;
    }

    boolean isSilent() {
        return silent;
    }

    /** How long it has been silent, or 0. */
    long silentNs() {
        return silent ? program.now() - quietSinceNs : 0;
    }

    boolean needsWatching() {
        return silent || expecting;
    }

    /** How long an answer may take before it is missed. */
    long patienceNs() {
        // The slowest machine is then several times slower than usual, and every program would repeat itself to it.
        if (isCongested()) return Math.min(MOST_CONGESTED_PATIENCE_NS, CONGESTED_ROUND_TRIPS * roundTripNs());
        long ownNs = Math.max(LEAST_PATIENCE_NS, Math.min(MOST_PATIENCE_NS, 3 * roundTripNs()));
        // Among many lanes, most have few samples or none. A slow program would doubt them all, and search for each.
        return hasManyLanes() ? Math.max(ownNs, USUAL_ROUND_TRIPS * program.lanes.roundTrip.usualNs()) : ownNs;
    }

    /** Whether something sent for the given time, at the given instant, has waited long enough to go again. */
    boolean isLost(long sentNs, int sendings) {
        return program.now() - sentNs > patienceNs() << Math.min(sendings, 4);
    }

    /** How long a short frame waits after an unanswered one of its kind, so that a slow network gets fewer packets. */
    long spacingNs() {
        return isCongested() ? roundTripNs() : roundTrip.excessNs() / 2;
    }

    /** Then the round trip is mostly queues of packets, and one packet at a time for each shard is quicker than several. */
    boolean isCongested() {
        return roundTrip.isCongested() && hasManyLanes();
    }

    private boolean hasManyLanes() {
        return program.lanes.all().size() > FEW_LANES;
    }

    boolean isFar() {
        return roundTrip.isFar();
    }

    long roundTripNs() {
        return roundTrip.usualNs();
    }

    void measured(long sampleNs) {
        program.tempo.measured(sampleNs);
        roundTrip.add(sampleNs, MOST_PATIENCE_NS);
        program.lanes.roundTrip.add(sampleNs, MOST_PATIENCE_NS);
    }

    @Nullable
    Link leader() {
        return routes.toLeader(lane.shard);
    }

    /** Something has been sent that calls for an answer. */
    void expect() {
        if (!expecting && !silent) quietSinceNs = program.now();
        expecting = true;
        program.lanes.watch(lane);
    }

    /** Asks the supposed leader for a sign of life, unless one is on its way. */
    void check() {
        if (needsWatching()) return;
        Link leader = leader();
        if (leader != null) lane.ping(leader);
        expect();
    }

    /** The supposed leader is not there, or does not lead. */
    void doubt() {
        if (silent) return;
        if (!expecting) quietSinceNs = program.now();
        silent = true;
        program.lanes.silent++;
        nextSearchNs = program.now() + crowdingNs();
        program.lanes.watch(lane);
    }

    /** Many silent shards mean an overloaded network more often than as many failovers, and searching adds to it. */
    private long crowdingNs() {
        return Math.min(1000 * MS, Math.max(0, program.lanes.silent - FEW_SILENT) * 2L * MS);
    }

    /** Only a leader answers, so this node is one, or was a moment ago. */
    void heard(Link from, boolean stillExpecting) {
        if (silent && from != leader())
            for (int node : routes.members(lane.shard))
                if (routes.toNode(node) == from) routes.redirect(lane.shard, routes.term(lane.shard), node);
        if (silent) program.lanes.silent--;
        silent = false;
        expecting = stillExpecting;
        quietSinceNs = program.now();
    }

    void tick(boolean hasWork) {
        long nowNs = program.now();
        if (expecting && nowNs - quietSinceNs > patienceNs()) doubt();
        if (!silent || nowNs - nextSearchNs < 0) return;
        // A failover takes a few hundred milliseconds. After that, look less often, and less still for nobody.
        long silentNs = silentNs();
        nextSearchNs = nowNs + Math.max(SEARCH_NS, Math.min(silentNs / 16, hasWork ? 100 * MS : 1000 * MS));
        nextSearchNs += crowdingNs() + (isCongested() ? roundTripNs() : 0);
        Link leader = leader();
        if (leader != null) lane.ping(leader);
        for (int node : routes.members(lane.shard)) {
            Link member = routes.toNode(node);
            if (member != null && member != leader) lane.ping(member);
        }
        if (leader == null || silentNs > 500 * MS) program.atlas.refresh();
    }
}
