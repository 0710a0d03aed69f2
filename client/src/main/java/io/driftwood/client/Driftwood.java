package io.driftwood.client;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.platform.Network;
import io.driftwood.wire.Ancestry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A program's connection to the heap. It is safe for any number of threads, whose calls share packets, so one is
 * usually enough for a process.
 *
 * <pre>{@code
 * try (Driftwood heap = Driftwood.connect("localhost:7400");
 *         Scope scope = heap.scope()) {
 *     scope.compareAndSetRoot("visits", null, scope.allocate(Draft.of().longs(0)));
 *     scope.getAndAdd(scope.getRoot("visits"), 0, 1);
 * }
 * }</pre>
 *
 * An object lives for as long as it can be reached from a named root, a ticket, or a handle in a program's open {@link
 * Scope}. There is no call to delete one. The program's lease is renewed in the background; if the program is paused
 * or cut off for longer than that, it expires. Its scopes and handles then throw {@link ExpiredException} for good, but the client joins
 * again by itself, so new scopes work, and so do schemas and the collections that were opened by name.
 */
public final class Driftwood implements AutoCloseable {
    private final Membership membership;
    private final long timeoutNs;
    private final AtomicLong longestTimeoutNs;

    /**
     * A client on somebody else's loop.
     *
     * @param actor what that loop must drive
     */
    public record Embedded(Actor actor, CompletableFuture<Driftwood> connected) {}

    private Driftwood(Membership membership, Options options) {
        this.membership = membership;
        timeoutNs = Options.nanos(options.deadline);
        longestTimeoutNs = new AtomicLong(timeoutNs);
    }

    /** Connects with the default options, given some nodes as {@link Options#seeds(String...)} takes them. */
    public static Driftwood connect(String... seeds) {
        return connect(Options.seeds(seeds));
    }

    /**
     * Joins the cluster as a new program, and returns when it can be used.
     *
     * @throws RefusedException if the cluster is not there, or not ready, in time
     * @throws BadArgumentException if it does not accept the credentials, or is not the one that is {@link Options#cluster named}
     */
    public static Driftwood connect(Options options) {
        Options own = options.forNewClient();
        Connection connection = Connection.open(own, Link.Role.PROGRAM);
        try {
            return connection.engine.await(join(connection, own), Options.nanos(own.connectTimeout));
        } catch (DriftwoodException failure) {
            connection.awaitEndBriefly();
            throw failure;
        }
    }

    public static CompletableFuture<Driftwood> connectAsync(Options options) {
        Options own = options.forNewClient();
        return join(Connection.open(own, Link.Role.PROGRAM), own);
    }

    /**
     * Runs the whole client on the given loop and network, as the simulator does. It starts no thread and reads no
     * other clock, and the {@link #automatic} scope never lets go. Use only the calls that give futures.
     *
     * @param wake asks the loop for a turn
     */
    public static Embedded embed(Options options, Loop loop, Network network, Runnable wake) {
        return embed(options, loop, network, wake, future -> {});
    }

    /**
     * The same, for a loop that decides when other threads run too. They may then make blocking calls.
     *
     * @param block is given the future of each call that has to wait, on its caller's thread, and returns when that is done
     */
    public static Embedded embed(
            Options options, Loop loop, Network network, Runnable wake, Consumer<CompletableFuture<?>> block) {
        Engine engine = new Engine(options, loop, network, wake, null);
        engine.block = block;
        return new Embedded(engine, join(new Connection(engine), options));
    }

    /**
     * Gives an embedded client one more loop, which takes its share of new scopes. Call it on the first, whose clock the new one must share.
     *
     * @return what the new loop must drive
     * @throws ClosedException if the program has ended
     */
    public Actor embedLoop(Loop loop, Network network, Runnable wake) {
        Engine first = engine();
        checkIsEmbedded();
        Options.checkLoops(first.all.members().size() + 1);
        if (!first.program.isRunning()) throw new ClosedException("the program has ended", false);
        Engine next = new Engine(membership.options, loop, network, wake, null, first);
        next.block = first.block;
        first.all.add(next);
        return next;
    }

    /**
     * Has an embedded client use as many loops as its load needs, within {@link Options#loops}. Call it once, on the first.
     *
     * @param addLoop calls {@link #embedLoop}
     * @param busyNs how long all the turns of each loop have taken, by the order in which they were embedded
     */
    public void embedLoopsOnDemand(Runnable addLoop, IntToLongFunction busyNs) {
        checkIsEmbedded();
        Engine first = engine();
        IntConsumer startUpTo = count -> {
            for (int loops = first.all.members().size(); loops < count; loops++) addLoop.run();
        };
        new LoopBalancer(first, membership.options, startUpTo, busyNs).start();
    }

    private void checkIsEmbedded() {
        if (membership.current().connection().hasOwnLoop())
            throw new BadArgumentException("only an embedded client can be given a loop; use Options.loops");
    }

    private static CompletableFuture<Driftwood> join(Connection connection, Options options) {
        Membership membership = new Membership(connection, options);
        CompletableFuture<Driftwood> connected = new CompletableFuture<>();
        var unused = membership.join().whenComplete((nothing, failure) -> {
            if (failure != null) connected.completeExceptionally(failure);
            if (failure != null || !connected.complete(new Driftwood(membership, options))) membership.close();
        });
        return connected;
    }

    /** Opens a scope. It costs a few small objects, and asks nothing of the cluster. Just after an expiry it waits, up to the deadline, to rejoin. */
    public Scope scope() {
        return scope(timeoutNs);
    }

    /** Opens a scope whose calls have a deadline of their own. */
    public Scope scope(Duration deadline) {
        return scope(Options.nanos(Options.positive(deadline, "deadline")));
    }

    private Scope scope(long deadlineNs) {
        if (deadlineNs > longestTimeoutNs.get()) longestTimeoutNs.accumulateAndGet(deadlineNs, Math::max);
        return new Scope(
                HandleOwner.scoped(membership.usable(deadlineNs).engine().all.next()), deadlineNs);
    }

    Engine engine() {
        return membership.current().engine();
    }

    /**
     * The scope that never closes. Each of its handles and views is let go once the JVM has collected it, which may be
     * long after its last use, and each costs more than in an ordinary scope. After an expiry this gives a new one.
     * Any handle from one of its transactions keeps alive everything that the transaction read.
     */
    public Scope automatic() {
        return membership.usable(timeoutNs).automatic();
    }

    /** Watches what a query gives. It is the body of a transaction that only reads, and runs again when what it read has changed. */
    public <T extends @Nullable Object> Watch<T> watch(Function<Transaction, T> query) {
        return new Watch<>(membership, timeoutNs, query, () -> {});
    }

    /** The same for a query that starts from an object. It is given a handle of the watch's own, which lasts until that is closed. */
    public <T extends @Nullable Object> Watch<T> watch(Ref object, BiFunction<Transaction, Ref, T> query) {
        Scope kept = scope();
        Ref own = kept.keep(object);
        return new Watch<>(membership, timeoutNs, tx -> query.apply(tx, own), kept::close);
    }

    /** Waits for a future that is made of this client's calls, and throws its failure as a blocking call would. */
    public <T> T await(CompletableFuture<T> future) {
        engine().checkMayBlock();
        return engine().await(future, BlockedCall.Effect.UNKNOWN, BlockedCall.NO_DEADLINE);
    }

    /**
     * For records and collections: the same for a step that has one scope's deadline. Should its end have been lost, the wait ends after the
     * longest deadline that any scope has had.
     */
    public <T> T awaitStep(CompletableFuture<T> step, boolean mayWrite) {
        Engine engine = engine();
        engine.checkMayBlock();
        BlockedCall.Effect effect = mayWrite ? BlockedCall.Effect.UNKNOWN : BlockedCall.Effect.NONE;
        return engine.await(step, effect, engine.countdown(longestTimeoutNs.get()));
    }

    /** Completes on the client's loop after a delay, or fails if the client closes or rejoins first. For pacing and for retries. */
    public CompletableFuture<Void> after(Duration delay) {
        return engine().after(Options.nanos(delay));
    }

    /** The cluster's nodes, as last heard. */
    public List<Node> nodes() {
        return engine().topology().nodes;
    }

    /** Whether a shard is as good as full while another is not, as last heard. What grows there had better be divided. */
    public boolean isRoomOnlyElsewhere(int shard) {
        return engine().topology().isRoomOnlyElsewhere(shard);
    }

    /** Whether any shard has room for new objects, as last heard. */
    public boolean hasRoom() {
        return engine().topology().hasRoom;
    }

    /** The node that should lead a shard, as last heard, or 0. */
    public int nodeOf(int shard) {
        return engine().nodeOf(shard);
    }

    /** Adds this cluster to an id that is known to be its own, such as one from {@link View#getId}. */
    public ObjectId objectId(long id) {
        return engine().topology().objectId(id);
    }

    /** For {@code Schema}, and not for programs: the shard that keeps the named roots. */
    public int rootShard() {
        return engine().topology().rootShard;
    }

    /** The same for the era of the latest salvage that may have lost declarations of types, or 0. */
    public int typesEra() {
        return engine().topology().map.ancestry().typesEra();
    }

    /** The same for the protocol that the cluster speaks, as last heard. */
    public int protocol() {
        return engine().topology().map.protocol();
    }

    /** The same for how many type numbers were in use when the cluster was founded. */
    public int reservedTypes() {
        return engine().topology().map.ancestry().reservedTypes();
    }

    /** The same for how many salvages may have lost writes. */
    public int era() {
        return engine().topology().map.ancestry().era();
    }

    /** The same for whether any salvage may have lost writes. */
    public boolean hasHadLoss() {
        return era() > 0;
    }

    /** The same for whether an object's id shows that it was made before such a salvage. That of a converted object may not. */
    public boolean isFromBeforeALoss(Ref object) {
        return engine().topology().map.ancestry().isFromBeforeALoss(object.id());
    }

    /** The same for whether an object may have been made before such a salvage. */
    public boolean mayBeFromBeforeALoss(Ref object) {
        Ancestry ancestry = engine().topology().map.ancestry();
        // Data that was converted had an era for each shard, so only a loss at the latest founding dates an object.
        return ancestry.hasLoss() ? ancestry.isFromBeforeALoss(object.id()) : ancestry.era() > 0;
    }

    /** The same for whether this is a view or an open backup, in which nothing can be written. */
    public boolean isSnapshot() {
        return engine().readsSnapshot;
    }

    /** The same for whether this thread may make blocking calls. */
    public boolean mayBlock() {
        return !engine().isOnAnyLoop();
    }

    /** For collections: the program holds one, so its root is checked in the background (D5), until that is stopped or it expires. */
    public void keepChecking(NamedRoot root) {
        Engine engine = engine();
        root.delegation.isHeld = true;
        engine.post(() -> engine.program.delegations.open.add(root.delegation));
    }

    /** How many times it has written to a socket. Calls that are made together share these. */
    public long packetsSent() {
        return membership.current().connection().packetsSent();
    }

    /** How many requests this program has sent to shards for its calls since it last joined. Each new try counts, and many may share a packet. */
    public long requestsSent() {
        return membership.current().connection().requestsSent();
    }

    /** How many of its routes lead through relays, and how long its links wait to send. It asks nothing of the cluster. */
    public RouteStats routeStats() {
        return membership.current().connection().routeStats();
    }

    /** How long ago the cluster last renewed this program's lease. While all is well, that is under a second. */
    public Duration silence() {
        Engine engine = engine();
        long renewedNs = engine.program.leaseRenewedNs();
        return Duration.ofNanos(engine.loop.nanoTime() - renewedNs);
    }

    /** What the cluster's status calls this program, and an operator evicts it by. A rejoin takes a new one. */
    public int programId() {
        return membership.current().id();
    }

    /** How often the client has joined again. Its id can't tell: a cluster that has gone back to snapshots gives ids out twice. */
    public int rejoins() {
        return membership.current().rejoins();
    }

    /** For the typed layer: how conflicts are to speak of types and fields from now on. */
    public void nameTypes(TypeNames names) {
        engine().typeNames.set(names);
    }

    /** It changes at a rejoin, if the whole directory has restarted since the join before. The cluster may then have gone back. */
    public int restartMark() {
        return membership.current().restartMark();
    }

    /** The listener runs on the client's loop, each time that it has joined again after an expiry. It must not block. */
    public void afterEachRejoin(Runnable listener) {
        membership.afterEachRejoin(listener);
    }

    /** The cluster's status, over this program's connections, until it expires. Commands that change things need {@link Operator#connect}. */
    public Operator operator() {
        return new Operator(membership.usable(timeoutNs).connection(), timeoutNs, false);
    }

    /**
     * Lets go of every handle and leaves the cluster. First it acknowledges the messages that receives have returned, releases
     * those that it has leased, and puts back the tickets of redeems that have not returned, for up to three seconds. Calls in
     * flight fail with {@link ClosedException}. When the JVM exits, the client is closed for you, unless
     * {@link Options#stayOpenAtExit} was asked for.
     */
    @Override
    public void close() {
        membership.close();
    }

    public CompletableFuture<Void> closeAsync() {
        return membership.closeAsync();
    }
}
