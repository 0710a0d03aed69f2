package io.driftwood.shard;

import static io.driftwood.wire.Invariants.check;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.gc.GcContext;
import io.driftwood.gc.RootProvider;
import io.driftwood.gc.shard.ShardCollector;
import io.driftwood.heap.ChunkedBuffer;
import io.driftwood.heap.ForwarderLayout;
import io.driftwood.heap.Heap;
import io.driftwood.heap.HeapPager;
import io.driftwood.platform.Loop;
import io.driftwood.shard.access.ChannelQueues;
import io.driftwood.shard.access.ClaimTable;
import io.driftwood.shard.access.LockTable;
import io.driftwood.shard.access.Mutator;
import io.driftwood.shard.access.NamedRoots;
import io.driftwood.shard.access.Peers;
import io.driftwood.shard.access.Pins;
import io.driftwood.shard.access.ShardParts;
import io.driftwood.shard.access.TableSpace;
import io.driftwood.shard.access.TableSpace.Table;
import io.driftwood.shard.commit.Outbox;
import io.driftwood.shard.commit.TransactionHome;
import io.driftwood.shard.commit.TransactionParticipant;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Salvages;
import io.driftwood.wire.VersionRange;
import java.nio.LongBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** All that a shard replicates. Only applying an entry changes it. */
final class ShardState implements RootProvider {
    private static final int TICKETS_ENDED_PER_ENTRY = 256;

    final Heap heap;
    final ShardCollector collector;
    final Mutator mutator;
    final Prefetcher prefetcher;
    final ChannelQueues channels;
    final Pins pins = new Pins();
    final Forwarders forwarders;
    final OutgoingMigrations outgoing;
    final IncomingMigrations incoming;
    final ClientSessions sessions;
    final LockTable locks;
    final ClaimTable claims = new ClaimTable();
    final Outbox outbox;
    final TransactionHome home;
    final TransactionParticipant participant;
    final Peers peers;
    final NamedRoots roots;
    final ShardParts parts;
    final TableSpace space = new TableSpace(this::bytesOf);
    final FoundingState founding = new FoundingState();
    final HoldState hold;

    private final GapAllowance gaps = new GapAllowance();
    private final ShardObserver observer;
    private final Loop loop;
    private final VersionRange spoken;

    /**
     * Each leader carries this on from the last entry by its own monotonic clock. So it may lose time but never gains
     * any, and no step of a wall clock can end a ticket early.
     */
    long clockMs;

    long entries;

    /** V3. Only a backup's shard has one, and that has no other member. */
    @Nullable
    HeapPager pager;

    /** U3. The version of the protocol by which records are applied. */
    int protocol = VersionRange.FIRST;

    /** They mean nothing before {@link ShardSettings#SINCE_PROTOCOL}. */
    ShardSettings settings = ShardSettings.AT_SWITCH;

    ShardState(int id, ShardContext context) {
        observer = context.observer();
        loop = context.loop();
        spoken = context.versions();
        heap = new Heap(id);
        locks = new LockTable(context.hashSeed());
        collector = new ShardCollector(
                heap, this, new GcContext(context.loop(), context.routes(), context.settings(), context.turn()));
        mutator = new Mutator(heap, collector, locks, claims);
        sessions = new ClientSessions(heap);
        prefetcher = new Prefetcher(heap);
        channels = new ChannelQueues(heap, mutator, locks, space);
        forwarders = new Forwarders(heap, collector);
        outgoing = new OutgoingMigrations(heap, collector, mutator, forwarders, this::copiesHaveIds);
        incoming = new IncomingMigrations(heap, collector, mutator, forwarders, this::copiesHaveIds);
        peers = new Peers(id);
        roots = new NamedRoots(id, pins, peers, locks, claims, collector.barrier());
        parts = new ShardParts(
                heap, collector, mutator, locks, claims, roots, channels, peers, space, this::hasSettings);
        outbox = new Outbox(collector);
        home = new TransactionHome(collector, outbox);
        participant = new TransactionParticipant(parts);
        hold = new HoldState(heap, pins, collector.held());
    }

    void applyHeader(Reader entry) {
        observer.applying(heap.shard(), entries + 1, entry.array(), entry.position(), entry.remaining());
        entries++;
        heap.raiseBaseGeneration(entry.u8() << Refs.COUNT_BITS);
        clockMs = Math.max(clockMs, entry.i64());
        long limitBytes = entry.i64();
        mutator.setLimit(limitBytes);
        // Only between entries: a commit checks its room once, and must not then lose it by opening a word.
        if (hasSettings()) heap.countGapsBeyond(gaps.bytes(limitBytes));
        sessions.quota.beginEntry(limitBytes, clockMs);
        locks.beginEntry(clockMs);
        claims.expire(clockMs);
        roots.delegated.beginEntry(clockMs);
        channels.endLeasesDueBy(clockMs);
        roots.protection.beginEntry(clockMs);
        for (int i = 0; i < TICKETS_ENDED_PER_ENTRY; i++) {
            Pins.Ticket ticket = pins.nextToEnd();
            if (ticket == null || ticket.endMs() >= clockMs) break;
            unpin(ticket);
        }
    }

    void noteRequest(boolean wasRun) {
        observer.tookRequest(loop, wasRun);
    }

    /** U4. A member that went on in a version which it does not know would come to differ from the others. */
    void switchTo(int version) {
        spoken.checkCanRead(version);
        check(version >= protocol, "U3: a shard never goes back to an earlier version");
        if (!hasSettings() && version >= ShardSettings.SINCE_PROTOCOL) gaps.inherit(heap, mutator.limitBytes());
        boolean hadIds = copiesHaveIds();
        protocol = version;
        collector.switchTo(version);
        if (!hadIds && copiesHaveIds()) forwarders.needsCensus = heap.objects() > 0;
        if (hasSettings()) adopt(settings);
    }

    /** U3: whether the version in force has {@link ShardSettings}, and the shares and charges that came with them. */
    boolean hasSettings() {
        return protocol >= ShardSettings.SINCE_PROTOCOL;
    }

    /** T7 began with this version. */
    boolean copiesHaveIds() {
        return protocol >= 10;
    }

    /** H10 began with this version. */
    boolean canHold() {
        return protocol >= Salvages.SINCE_PROTOCOL;
    }

    void adopt(ShardSettings next) {
        check(hasSettings(), "U3: settings are logged only after the switch to their version");
        settings = next;
        roots.delegated.sealWith(next.recallKey());
        space.setLimit(next.tableBytes());
        collector.boundRemoteSatb(next.maxRemoteSatb());
    }

    private long bytesOf(Table table) {
        return switch (table) {
            case LEASES -> channels.leases.tableBytes();
            case TICKETS -> pins.ticketTableBytes();
            case PREPARED -> locks.tableBytes();
            case CLAIMS -> claims.tableBytes();
            case SESSIONS -> (long) ClientSession.ROW_BYTES * sessions.count();
            case MOVES -> (long) Move.ROW_BYTES * outgoing.all().size();
            case OUTBOX -> outbox.tableBytes();
        };
    }

    void unpin(Pins.Ticket ticket) {
        pins.remove(ticket);
        collector.barrier().onUnpin(ticket.ref());
    }

    @Override
    public PinWalk walkPins() {
        return pins.new Walk();
    }

    void forEachTransitPin(LongConsumer pin) {
        walkTransitPins(pin, null).finish();
    }

    /** The order is that of the replicated queues that they join. */
    @Override
    public TransitWalk walkTransitPins(LongConsumer pin, @Nullable Consumer<LongBuffer> unread) {
        forEachMigrationsPin(pin);
        TransitWalk posted = outbox.walkPins(pin);
        TransitWalk prepared = walkPrepared(pin, unread);
        return () -> posted.step() || prepared.step();
    }

    @Override
    public void forEachUnexportedTransitPin(LongConsumer pin, Consumer<LongBuffer> unread) {
        forEachMigrationsPin(pin);
        walkPrepared(pin, unread).finish();
    }

    private void forEachMigrationsPin(LongConsumer pin) {
        outgoing.forEachPin(pin);
        incoming.forEachPin(pin);
    }

    private TransitWalk walkPrepared(LongConsumer pin, @Nullable Consumer<LongBuffer> unread) {
        return participant.walkPins(pin, protocol >= 10 ? unread : null);
    }

    @Override
    public void fenced(ExpiredPrograms fence) {
        sessions.fenced(fence);
        home.fenced(fence);
        channels.fenced(fence, protocol >= 10);
    }

    @Override
    public void freeing(int word, long bits, boolean locally) {
        // To make a reference is to touch the object.
        if (observer == ShardObserver.NONE) return;
        for (; bits != 0; bits &= bits - 1)
            for (long id : ForwarderLayout.idsAt(heap, 64 * word + Long.numberOfTrailingZeros(bits)))
                observer.freeing(id, locally);
    }

    /** Everything but the heap's slots and the recorded replies. */
    ChunkedBuffer head() {
        ChunkedBuffer out = new ChunkedBuffer();
        heap.writeHead(out.next().u16(protocol).i64(entries).i64(clockMs));
        collector.write(out);
        pins.write(out.next());
        roots.protection.write(out.next());
        outgoing.write(out.next());
        incoming.write(out.next());
        if (copiesHaveIds()) out.next().bool(forwarders.needsCensus);
        sessions.write(out);
        peers.write(out.next());
        roots.delegated.write(out.next());
        founding.write(out.next());
        locks.write(out.next());
        claims.write(out.next());
        outbox.write(out.next());
        home.write(out.next());
        channels.leases.write(out.next());
        if (hasSettings()) {
            settings.write(out.next());
            gaps.write(out.next());
        }
        if (canHold()) hold.write(out.next());
        return out;
    }

    void readHead(Reader in) {
        switchTo(in.u16());
        entries = in.i64();
        clockMs = in.i64();
        heap.readHead(in);
        collector.read(in);
        pins.read(in);
        roots.protection.read(in);
        outgoing.read(in);
        incoming.read(in);
        forwarders.needsCensus = copiesHaveIds() && in.bool();
        sessions.read(in);
        peers.read(in);
        roots.delegated.read(in);
        founding.read(in);
        locks.read(in);
        claims.read(in);
        outbox.read(in);
        home.read(in);
        channels.leases.read(in);
        channels.leases.noteFenced(collector::isFenced);
        if (hasSettings()) {
            adopt(ShardSettings.read(in));
            gaps.read(in);
        }
        if (canHold()) hold.read(in);
    }
}
