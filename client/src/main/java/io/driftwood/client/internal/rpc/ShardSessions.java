package io.driftwood.client.internal.rpc;

import static io.driftwood.client.internal.common.ProgramLoop.MS;

import io.driftwood.client.internal.common.ByShard;
import io.driftwood.client.internal.common.CallFailure;
import io.driftwood.client.internal.common.MessageEncoder;
import io.driftwood.client.internal.common.ProgramLoop;
import io.driftwood.client.internal.routing.LeaderLocators;
import io.driftwood.platform.Link;
import io.driftwood.wire.Invariants;
import io.driftwood.wire.Reader;
import io.driftwood.wire.message.ReadMessage;
import io.driftwood.wire.message.WriteMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One session for each shard in use. A turn or a tick visits only those with something to do. */
public final class ShardSessions {
    /** A shard that has had less time than this is not to blame for a missed deadline. */
    private static final long MIN_SLOW_NS = 250 * MS;

    private static final long TICK_NS = 10 * MS;

    /** A tick visits every session that has work, so among hundreds they come less often. */
    private static final long TICK_NS_PER_SESSION = MS / 8;

    private static final long MAX_TICK_NS = 50 * MS;
    private static final long MIN_DEADLINE_GAP_NS = MS;
    private static final int MIN_SHARE_BYTES = 256 << 10;
    private static final long LONG_TURN_NS = 30 * MS;

    /**
     * A1: the most new work that a turn begins. Otherwise a loop that can't keep up makes each turn longer than the last, and
     * what is under way outgrows the processor's cache.
     */
    private static final int MAX_NEW_WORK_A_TURN = 512;

    /** That is halved, down to this, after each turn that has taken so long. */
    private static final int MIN_NEW_WORK_A_TURN = 8;

    private static final long FULL_TURN_NS = 15 * MS;

    /**
     * What a turn of more than this makes is out of the cache by the time that it is answered, and then costs twice as much. So such a
     * turn lessens the new work too, but only to what still fills a frame for each shard.
     */
    private static final long CACHED_TURN_NS = MS;

    private static final int MIN_CACHED_WORK = 64;
    private static final int MIN_CACHED_WORK_PER_SHARD = 8;

    /** Two nodes taken for one cost only a packet. */
    private static final int NODE_MASK = 4095;

    private final ProgramLoop loop;
    private final MessageEncoder encoder;
    private final LeaderLocators locators;

    private final ByShard<ShardSession> byShard = new ByShard<>();
    private final List<Function<ShardSession, SessionListener>> listenerFactories = new ArrayList<>();
    private final List<ShardSession> ready = new ArrayList<>();
    private final List<ShardSession> watched = new ArrayList<>();
    private long maxQueuedBytes = Long.MAX_VALUE;
    private final BitSet destinations = new BitSet();
    private final Set<Link> broken = new LinkedHashSet<>();
    private final Set<Link> rerouted = new LinkedHashSet<>();
    private @Nullable OutcomeHandler handler;
    private boolean ticking;

    // The timer for a deadline that may come before the next tick. An earlier one replaces it.
    private boolean isDeadlineTimed;
    private long deadlineTimerNs;
    private long checkedDeadlinesNs;

    private boolean inTurn;
    private long lookedNs;
    private long ranNs;

    /** As it came when the program joined (T5). */
    byte[] fence = {};

    /** T3: what every request is refused with, if that is not null. */
    public Supplier<@Nullable CallFailure> whyUnready = () -> null;

    public final KnownShortages shortages;
    public final RollCall rollCall;

    final RequestsInFlight inFlight = new RequestsInFlight();
    final LoadShedder shedder;

    int offeredThisTurn;

    /** Every request that has come to any session, refused or not. */
    long arrivals;

    /** Whether the latest flush has left new work for the next turn. */
    boolean hasWorkLeft;

    private int newWorkThisTurn;
    private int newWorkATurn = MAX_NEW_WORK_A_TURN;
    private long turnBeganNs;

    /** For one request's part of a reply. */
    final Reader result = new Reader();

    // For the heads of frames.
    final ReadMessage read = new ReadMessage();
    final WriteMessage write = new WriteMessage();

    public ShardSessions(ProgramLoop loop, MessageEncoder encoder, LeaderLocators locators) {
        this.loop = loop;
        this.encoder = encoder;
        this.locators = locators;
        checkedDeadlinesNs = loop.now() - MIN_DEADLINE_GAP_NS;
        shedder = new LoadShedder(loop.now());
        shortages = new KnownShortages(loop);
        rollCall = new RollCall(loop, this, encoder.seen);
    }

    /** Gives every session a listener. The layers above call this as they are made, before there is a session. */
    public void listen(Function<ShardSession, SessionListener> listenerFactory) {
        Invariants.check(byShard.all().isEmpty(), "no session misses a listener");
        listenerFactories.add(listenerFactory);
    }

    /** See {@link FenceNotice}. The program has just joined, and has made no request. */
    public void carry(byte[] fence) {
        this.fence = fence;
    }

    void deliverTo(OutcomeHandler handler) {
        this.handler = handler;
    }

    OutcomeHandler handler() {
        return Objects.requireNonNull(handler);
    }

    /** @param hadNs what was left of its call's or transaction's time when the request was made */
    String whyUnanswered(int shard, boolean isSilent, long hadNs) {
        String awaited = rollCall.awaitedFor(shard);
        if (!awaited.isEmpty())
            return "shard " + shard + " has restarted, and the program must first hear from " + awaited;
        if (!isSilent && hadNs < MIN_SLOW_NS)
            return "the call or its transaction has used up its own deadline: it had " + Math.max(0, hadNs) / MS
                    + " ms left when it asked shard " + shard + shortages.whyStalled(shard);
        String why = "shard " + shard + (isSilent ? " is out of reach" : " is too slow");
        return why + shortages.whyStalled(shard) + (isSilent ? locators.unreached(shard) : "");
    }

    /** Opens one if need be. */
    public ShardSession get(int shard) {
        ShardSession session = find(shard);
        if (session != null) return session;
        session = byShard.add(shard, new ShardSession(loop, encoder, this, locators, shard));
        for (var factory : listenerFactories) session.addListener(factory.apply(session));
        return session;
    }

    public @Nullable ShardSession find(int shard) {
        return byShard.find(shard);
    }

    /** How long after the start of this turn the next should begin, so that more requests share each packet. */
    public long lingerNs(int loops, long leastNs) {
        return hasWorkLeft ? 0 : Math.max(leastNs, inFlight.lingerNs(loops));
    }

    public long requestsSent() {
        return inFlight.everSent.get();
    }

    /** Whether the program has many requests in flight. */
    public boolean isBusy() {
        return inFlight.isBusy();
    }

    /** Counts a piece of new work, and says whether this turn has time for it. */
    boolean takeNewWork() {
        return newWorkThisTurn++ < newWorkATurn;
    }

    void flushSoon(ShardSession session) {
        if (session.ready) return;
        session.ready = true;
        ready.add(session);
    }

    /** During a flush: whether the node is about to be sent a packet. */
    boolean isSendingTo(int node) {
        return destinations.get(node & NODE_MASK);
    }

    private void limitNewWork(long turnNs) {
        int cached = Math.max(MIN_CACHED_WORK, MIN_CACHED_WORK_PER_SHARD * watched.size());
        if (turnNs > FULL_TURN_NS) newWorkATurn = Math.max(MIN_NEW_WORK_A_TURN, newWorkATurn / 2);
        else if (turnNs > CACHED_TURN_NS && newWorkATurn > cached)
            newWorkATurn = Math.max(cached, newWorkATurn * 7 / 8);
        // A turn that is long from taking calls in, and refusing them, is no shorter for doing fewer.
        newWorkATurn = Math.max(newWorkATurn, Math.min(MAX_NEW_WORK_A_TURN, offeredThisTurn / 8));
        offeredThisTurn = 0;
    }

    public void flush() {
        limitNewWork(loop.now() - turnBeganNs);
        hasWorkLeft = false;
        inTurn = false;
        if (!broken.isEmpty() || !rerouted.isEmpty()) reviewLinks();
        destinations.clear();
        for (int i = 0; i < ready.size(); i++)
            destinations.set(ready.get(i).locator.leaderNode() & NODE_MASK);
        int newWorkEach = 1 + newWorkATurn / Math.max(1, ready.size());
        for (int i = 0; i < ready.size(); i++) {
            ready.get(i).ready = false;
            ready.get(i).flush(newWorkEach);
        }
        newWorkThisTurn = 0;
        ready.clear();
    }

    /** A cut can break a thousand links in one turn, so they are gathered for one pass over the sessions. */
    public void disconnected(Link link) {
        broken.add(link);
    }

    /** Likewise. Routes also change after the sessions have been flushed, so this asks for another turn. */
    public void rerouted(Link link) {
        if (rerouted.isEmpty()) loop.after(0, () -> {});
        rerouted.add(link);
    }

    private void reviewLinks() {
        // A session that is not watched has nothing in flight.
        for (int i = 0; i < watched.size(); i++) {
            watched.get(i).disconnected(broken);
            if (!rerouted.isEmpty()) watched.get(i).rerouted(rerouted);
        }
        broken.clear();
        rerouted.clear();
    }

    /** For the queues of all shards together. */
    public void limitQueues(long bytes) {
        maxQueuedBytes = bytes;
    }

    /** A queue may hold as much as is still free (Choudhury and Hahne), so shards that are away always leave room for the others. */
    boolean isOverItsShare(long queuedBytes) {
        if (queuedBytes < MIN_SHARE_BYTES) return false;
        long freeBytes = maxQueuedBytes;
        for (int i = 0; i < watched.size(); i++)
            freeBytes -= watched.get(i).queues.bytes();
        return queuedBytes > freeBytes;
    }

    void watch(ShardSession session) {
        if (session.watched) return;
        session.watched = true;
        watched.add(session);
        if (ticking) return;
        ticking = true;
        ranNs = loop.now();
        loop.after(TICK_NS, this::tick);
    }

    /** A3. While there are ticks, a loop that misses two has been stopped, by a pause of its JVM or by its host. */
    void noteRunning() {
        long gapNs = loop.now() - ranNs;
        ranNs = loop.now();
        if (!ticking || gapNs < 2 * MAX_TICK_NS) return;
        shedder.stoodStill(gapNs);
        for (int i = 0; i < watched.size(); i++) watched.get(i).queues.stoodStill(gapNs);
    }

    /**
     * Between the pieces of a turn, which has one for each shard that has answered or is watched. On a starved machine
     * deadlines can't wait for its end (R6). A short turn is left to deliver the answers that it has first.
     */
    public void midTurn() {
        loop.readClock();
        noteRunning();
        if (!inTurn) turnBeganNs = lookedNs = loop.now();
        inTurn = true;
        if (loop.now() - lookedNs < LONG_TURN_NS) return;
        for (int i = 0; i < watched.size(); i++) watched.get(i).checkDeadlines();
        loop.readClock();
        lookedNs = loop.now();
    }

    /** R6. Each tick looks at every session's next deadline, so only one that is near needs a timer. */
    void checkDeadlinesAt(long deadlineNs) {
        if (deadlineNs - loop.now() > MAX_TICK_NS) return;
        long atNs = deadlineNs - checkedDeadlinesNs < MIN_DEADLINE_GAP_NS
                ? checkedDeadlinesNs + MIN_DEADLINE_GAP_NS
                : deadlineNs;
        if (isDeadlineTimed && atNs - deadlineTimerNs >= 0) return;
        isDeadlineTimed = true;
        deadlineTimerNs = atNs;
        loop.after(atNs - loop.now(), () -> {
            if (!isDeadlineTimed || deadlineTimerNs != atNs) return;
            isDeadlineTimed = false;
            checkedDeadlinesNs = loop.now();
            for (int i = 0; i < watched.size(); i++) watched.get(i).checkDeadlines();
        });
    }

    private void tick() {
        newWorkATurn = Math.min(MAX_NEW_WORK_A_TURN, newWorkATurn + newWorkATurn / 8);
        int kept = 0;
        var census = new QueueCensus();
        for (int i = 0; i < watched.size(); i++) {
            midTurn();
            ShardSession session = watched.get(i);
            session.watched = session.tick();
            session.queues.countIn(census, session.outstanding());
            if (session.watched) watched.set(kept++, session);
        }
        watched.subList(kept, watched.size()).clear();
        shedder.review(census, loop.now());
        ticking = kept > 0;
        if (ticking) loop.after(Math.min(MAX_TICK_NS, Math.max(TICK_NS, kept * TICK_NS_PER_SESSION)), this::tick);
    }
}
