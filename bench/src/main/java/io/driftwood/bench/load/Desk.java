package io.driftwood.bench.load;

import io.driftwood.bench.audit.Audit;
import io.driftwood.bench.audit.ShellGame;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Loader;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Patience;
import io.driftwood.freight.Proposal;
import io.driftwood.freight.Share;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One planner process of a {@link Fleet}. It does as it is told, until it is told to leave. */
public final class Desk {
    private static final int TRAY_CAPACITY = 1 << 16;
    private static final int REPORTS_CAPACITY = 256;
    private static final int ORDERS_PER_PROGRESS = 20_000;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final byte[] NOTHING = {};

    private final Options options;
    private final Schema schema;
    private final TypedScope scope;
    private final Memo.Office office;
    private final Ref commands;
    private final Ref reports;
    private final Ref tray;
    private final OrderBook book;
    private Share share = Share.ALL;
    private @Nullable Clerk clerk;
    private @Nullable Shift shift;
    private @Nullable ShellGame game;
    private int shiftNumber;

    private Desk(Options options, Schema schema, TypedScope scope, Memo.Office office) {
        this.options = options;
        this.schema = schema;
        this.scope = scope;
        this.office = office;
        book = OrderBook.open(schema.heap(), office.book());
        commands = Patience.get(() -> scope.raw().openChannel(Place.anywhere(), 16));
        // Beside the office, so that an outage elsewhere holds up no report.
        reports = Patience.get(() -> scope.raw().openChannel(Place.near(office.hellos()), REPORTS_CAPACITY));
        tray = Patience.get(() -> scope.raw().openChannel(Place.anywhere(), TRAY_CAPACITY));
    }

    /**
     * Waits for a fleet of this name, and works for it. Make this all that the process does, and end the process if any
     * thread throws.
     *
     * @param clock anything that is the same for desks whose {@link System#nanoTime} is the same, and for no others
     */
    public static void serve(Options options, String fleet, String clock) throws InterruptedException {
        try (Driftwood heap = Driftwood.connect(options)) {
            Schema schema = Patience.get(() -> Schema.declare(heap, Memo.class, Proposal.class));
            for (boolean served = false; !served; ) {
                try (TypedScope scope = schema.scope()) {
                    Handle<Memo.Office> office =
                            Patience.get(() -> scope.getRoot(Fleet.root(fleet), Memo.Office.class));
                    if (office == null) Thread.sleep(POLL);
                    else
                        served = new Desk(options, schema, scope, Patience.get(() -> scope.get(office)))
                                .apply(fleet, office, clock);
                }
            }
        }
    }

    /** False if the fleet filled its seats without this desk, or was left over from an earlier run and is now replaced. */
    private boolean apply(String fleet, Handle<Memo.Office> found, String clock) throws InterruptedException {
        try (book) {
            Post.send(schema, office.hellos(), new Memo.Hello(commands, reports, tray, clock));
            Memo.Command command = next();
            for (; command == null; command = next()) {
                // A fleet seats its desks before it takes its root down.
                if (!found.equals(Patience.get(() -> scope.getRoot(Fleet.root(fleet), Memo.Office.class)))) {
                    command = next();
                    if (command == null) return false;
                    break;
                }
            }
            for (; !(command instanceof Memo.Leave); command = next()) {
                if (command != null) report(new Memo.Done(obey(command)));
            }
            return true;
        } catch (RuntimeException e) {
            scope.send(office.hellos(), new Memo.Trouble(e.toString(), true));
            throw e;
        }
    }

    private Memo.@Nullable Command next() throws InterruptedException {
        return Post.receive(scope, commands, Memo.Command.class, POLL);
    }

    private byte[] obey(Memo.Command command) throws InterruptedException {
        switch (command) {
            case Memo.Sit sit -> {
                share = new Share(sit.index(), sit.of());
                clerk = new Clerk(book, schema, sit, this::report);
                clerk.watch(tray);
            }
            case Memo.Load _ -> Loader.load(book, share, progress());
            case Memo.FindPages _ -> Patience.run(book::findPages);
            case Memo.Work work -> {
                shiftNumber = work.shift();
                clerk().forgetBefore(shiftNumber);
                clerk().scatter(Task.Kind.valueOf(work.kind()) == Task.Kind.SCATTERED_REPLANS);
                shift = new Shift(clerk(), work, game);
            }
            case Memo.JoinGame(String root) -> game = new ShellGame(schema.heap(), root);
            case Memo.CountPeas _ -> {
                return Objects.requireNonNull(game).census(share).toBytes();
            }
            case Memo.LeaveGame _ -> {
                Objects.requireNonNull(game).close();
                game = null;
            }
            case Memo.Stop _ -> {
                return Objects.requireNonNull(shift).stop().toBytes();
            }
            case Memo.Count _ -> {
                return clerk().sheet(shiftNumber, true).meter().take().toBytes();
            }
            case Memo.ShowLedger _ -> {
                return clerk().ledger().toBytes();
            }
            case Memo.Inspect(byte[] nodeOfShard) -> {
                return inspect(ByteBuffer.wrap(nodeOfShard).asIntBuffer());
            }
            case Memo.Leave _ -> {}
        }
        return NOTHING;
    }

    /** With a client that has seen nothing of the run. */
    private byte[] inspect(IntBuffer nodeOfShard) {
        try (Driftwood fresh = Driftwood.connect(options.name("auditor"));
                OrderBook same = OrderBook.open(fresh, book.name())) {
            return Audit.inspect(same, share, nodeOfShard::get, progress()).toBytes();
        }
    }

    private LongConsumer progress() {
        AtomicLong done = new AtomicLong();
        return orders -> {
            long now = done.addAndGet(orders);
            if (now % ORDERS_PER_PROGRESS < orders) report(new Memo.Progress(ORDERS_PER_PROGRESS));
        };
    }

    private Clerk clerk() {
        return Objects.requireNonNull(clerk);
    }

    private void report(Memo.Report report) {
        Post.send(schema, reports, report);
    }
}
