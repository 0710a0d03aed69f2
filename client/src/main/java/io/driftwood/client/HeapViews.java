package io.driftwood.client;

import io.driftwood.platform.Link;
import io.driftwood.transport.EventLoop;
import io.driftwood.wire.Reader;
import io.driftwood.wire.views.ViewQuestion.Kind;
import io.driftwood.wire.views.ViewServerStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * A view server, which {@code driftwood views serve} runs. This holds nothing, and any number of threads may share it. Its calls block.
 *
 * <pre>{@code
 * HeapViews views = HeapViews.at(Options.seeds("freight-1@views.internal:7399"));
 * try (HeapView now = views.take(); TypedScope scope = schema.asOf(now).scope()) {
 *     long slots = orders.asOf(now).stream(scope).mapToLong(order -> order.value().slots()).sum();
 * }
 * }</pre>
 *
 * Each call throws {@link RefusedException} if the server is silent for the options' deadline.
 */
public final class HeapViews {
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** Later than any view, and still a number of milliseconds. */
    private static final Instant LAST = Instant.ofEpochMilli(Long.MAX_VALUE);

    private final Options options;

    private HeapViews(Options options) {
        this.options = options;
    }

    /** Takes the server's address, as {@code NAME@HOST:PORT} with the cluster's name. */
    public static HeapViews at(String server) {
        return at(Options.seeds(server));
    }

    /** The options have the server's address as their one seed. Their cluster, credentials and deadline apply too. */
    public static HeapViews at(Options server) {
        if (server.seeds.size() != 1)
            throw new BadArgumentException("give the one address of the view server, and not " + server.seeds);
        return new HeapViews(server.forNewClient());
    }

    /**
     * For tools: the same server, which then refuses every call unless it is for a cluster of this client's name.
     *
     * @see HeapView#checkIsOf
     */
    public HeapViews of(Driftwood heap) {
        return new HeapViews(options.forCluster(heap.engine().program.seeds().name()));
    }

    /** As {@link #take(Duration)}, waiting for up to ten minutes. */
    public HeapView take() {
        return take(PATIENCE);
    }

    /**
     * A new view, which has every write that was confirmed before this call. It waits for the server's next cut, and for the copy.
     *
     * @throws RefusedException if the server could not take one, as when a shard has no leader or its disk has no room
     */
    public HeapView take(Duration patience) {
        return open(Link.Role.PROGRAM, Kind.TAKE, 0, Options.positive(patience, "patience"));
    }

    /**
     * The latest view that is not after this time, by the server's clock. Its {@link HeapView#instant} says when that was.
     *
     * @throws ViewEndedException if the server has none so old
     */
    public HeapView asOf(Instant time) {
        return open(Link.Role.PROGRAM, Kind.AS_OF, millis(time), PATIENCE);
    }

    /** The latest that the server has. It throws as {@link #asOf} does. */
    public HeapView latest() {
        return asOf(LAST);
    }

    /**
     * Just the view that has this {@link HeapView#instant}, as for a program that goes on where it had stopped.
     *
     * @throws ViewEndedException if the server has none
     */
    public HeapView open(Instant instant) {
        return open(Link.Role.PROGRAM, Kind.OPEN, millis(instant), PATIENCE);
    }

    /** The instants of the views that the server has, the oldest first. */
    public List<Instant> list() {
        return status().views().stream()
                .map(view -> Instant.ofEpochMilli(view.instantMs()))
                .toList();
    }

    /** For tools. */
    public ViewServerStatus status() {
        return ask(Link.Role.PROGRAM, Kind.STATUS, 0);
    }

    /** The same, with an operator's credentials. */
    public ViewServerStatus statusForOperator() {
        return ask(Link.Role.OPERATOR, Kind.STATUS, 0);
    }

    /** With an operator's credentials: as {@link #take}, but it gives only the view's instant. */
    public Instant takeForOperator() {
        try (HeapView view = open(Link.Role.OPERATOR, Kind.TAKE, 0, PATIENCE)) {
            return view.instant();
        }
    }

    /** With an operator's credentials: the view lasts until it is dropped. */
    public void keep(Instant instant) {
        ask(Link.Role.OPERATOR, Kind.KEEP, millis(instant));
    }

    /** With an operator's credentials: ends the view now, even if it is being read. */
    public void drop(Instant instant) {
        ask(Link.Role.OPERATOR, Kind.DROP, millis(instant));
    }

    private static long millis(Instant time) {
        return time.isBefore(Instant.EPOCH) ? 0 : (time.isAfter(LAST) ? LAST : time).toEpochMilli();
    }

    private ViewServerStatus ask(Link.Role role, Kind kind, long instantMs) {
        try (EventLoop loop = newLoop(role)) {
            ViewCall call = start(loop, kind, instantMs, PATIENCE);
            return ViewServerStatus.read(Reader.of(await(call.answer()).body()));
        }
    }

    private HeapView open(Link.Role role, Kind kind, long instantMs, Duration patience) {
        EventLoop loop = newLoop(role);
        try {
            ViewCall call = start(loop, kind, instantMs, patience);
            Driftwood heap = await(call.connected());
            return new HeapView(heap, call.instant(), () -> {
                loop.execute(call::end);
                loop.close();
            });
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    private EventLoop newLoop(Link.Role role) {
        return EventLoop.forClient("driftwood-view", role, options.credentials);
    }

    private ViewCall start(EventLoop loop, Kind kind, long instantMs, Duration patience) {
        CompletableFuture<ViewCall> made = new CompletableFuture<>();
        loop.start(() -> {
            ViewCall call = new ViewCall(options, kind, instantMs, patience, loop, loop, loop::wake);
            loop.onRefused(call::turnedAway).onUnresolved(call::unresolved).onFailure(call::broke);
            made.complete(call);
            return call;
        });
        return made.join();
    }

    private static <T> T await(CompletableFuture<T> step) {
        try {
            return step.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof DriftwoodException ours
                    ? ours.inThisThread()
                    : new DriftwoodException("the view could not be opened: " + e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new RefusedException("the wait for the view server was interrupted");
        }
    }
}
