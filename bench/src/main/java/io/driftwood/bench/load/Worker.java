package io.driftwood.bench.load;

import io.driftwood.bench.audit.BookingLoad;
import io.driftwood.bench.audit.ShellGameLoad;
import io.driftwood.client.Driftwood;
import io.driftwood.client.ExpiredException;
import io.driftwood.client.Options;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.RefusedException;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Loader;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Proposal;
import io.driftwood.freight.Retry;
import io.driftwood.freight.Share;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One planner process of a {@link LoadDriver}. It does as it is told, until it is told to leave. */
public final class Worker {
    private static final int HAND_OFF_CAPACITY = 1 << 16;
    private static final int REPORTS_CAPACITY = 256;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final byte[] NOTHING = {};

    private final Options options;
    private final Schema schema;
    private final TypedScope scope;
    private final ControlMessage.Rendezvous rendezvous;
    private final Ref commands;
    private final Ref reports;
    private final Ref answers;
    private final Ref handOffs;
    private final OrderBook book;
    private Share share = Share.ALL;
    private @Nullable ReplanRunner runner;
    private @Nullable OpenLoopRun run;
    private @Nullable ShellGameLoad game;
    private @Nullable BookingLoad bookings;
    private @Nullable Auditor auditor;
    private volatile boolean leaving;
    private int runNumber;

    private Worker(Options options, Schema schema, TypedScope scope, ControlMessage.Rendezvous rendezvous) {
        this.options = options;
        this.schema = schema;
        this.scope = scope;
        this.rendezvous = rendezvous;
        book = OrderBook.open(schema.heap(), rendezvous.book());
        commands = Retry.get(() -> scope.raw().openChannel(Place.anywhere(), 16));
        // Beside the rendezvous, so that an outage elsewhere holds up no report.
        reports = Retry.get(() -> scope.raw().openChannel(Place.near(rendezvous.hellos()), REPORTS_CAPACITY));
        // An audit's findings are too large for all to go through one shard.
        answers = Retry.get(() -> scope.raw().openChannel(Place.anywhere(), REPORTS_CAPACITY));
        handOffs = Retry.get(() -> scope.raw().openChannel(Place.anywhere(), HAND_OFF_CAPACITY));
    }

    /**
     * Waits for the driver of this job, and works for it. Make this all that the process does, and end the process if any
     * thread throws.
     *
     * @param clock anything that is the same for workers whose {@link System#nanoTime} is the same, and for no others
     */
    public static void serve(Options options, String job, String clock) throws InterruptedException {
        try (Driftwood heap = Driftwood.connect(options)) {
            Schema schema = Retry.get(() -> Schema.declare(heap, ControlMessage.class, Proposal.class));
            for (boolean served = false; !served; ) {
                try (TypedScope scope = schema.scope()) {
                    Handle<ControlMessage.Rendezvous> rendezvous =
                            Retry.get(() -> scope.getRoot(LoadDriver.root(job), ControlMessage.Rendezvous.class));
                    if (rendezvous == null) Thread.sleep(POLL);
                    else
                        served = new Worker(options, schema, scope, Retry.get(() -> scope.get(rendezvous)))
                                .apply(job, rendezvous, clock);
                }
            }
        }
    }

    /** False if the driver has enough workers without this one, or was left over from an earlier run and is now replaced. */
    private boolean apply(String job, Handle<ControlMessage.Rendezvous> found, String clock)
            throws InterruptedException {
        try (book) {
            String name = ManagementFactory.getRuntimeMXBean().getName();
            ControlChannel.send(
                    schema,
                    rendezvous.hellos(),
                    new ControlMessage.Hello(commands, reports, answers, handOffs, clock, name));
            ControlMessage.Command command = next();
            for (; command == null; command = next()) {
                // A driver enrols its workers before it takes its root down.
                if (!found.equals(
                        Retry.get(() -> scope.getRoot(LoadDriver.root(job), ControlMessage.Rendezvous.class)))) {
                    command = next();
                    if (command == null) return false;
                    break;
                }
            }
            for (; !(command instanceof ControlMessage.Leave); command = next()) {
                if (command == null) continue;
                byte[] answer = obey(command);
                if (!(command instanceof ControlMessage.Piece)) report(new ControlMessage.Done(share.index(), answer));
            }
            leaving = true;
            if (auditor != null) auditor.close();
            return true;
        } catch (RuntimeException e) {
            scope.send(rendezvous.hellos(), new ControlMessage.Failure(e.toString(), true));
            throw e;
        }
    }

    private ControlMessage.@Nullable Command next() throws InterruptedException {
        return ControlChannel.receive(scope, commands, ControlMessage.Command.class, POLL);
    }

    private byte[] obey(ControlMessage.Command command) throws InterruptedException {
        switch (command) {
            case ControlMessage.JoinRing join -> {
                share = new Share(join.index(), join.of());
                runner = new ReplanRunner(book, schema, join, this::report);
                runner.watch(handOffs);
            }
            case ControlMessage.Piece piece -> Thread.startVirtualThread(() -> work(piece));
            case ControlMessage.FindPages _ -> {
                Retry.run(book::findPages);
                if (bookings != null) bookings.findPages();
            }
            case ControlMessage.StartRun work -> {
                runNumber = work.run();
                runner().forgetBefore(runNumber);
                runner().prepareFor(LoadSpec.Kind.valueOf(work.kind()), work.blocks());
                run = new OpenLoopRun(runner(), work, game, bookings);
            }
            case ControlMessage.JoinGame(String root) -> game = new ShellGameLoad(schema.heap(), root);
            case ControlMessage.CountPeas _ -> {
                return Objects.requireNonNull(game).census(share).toBytes();
            }
            case ControlMessage.LeaveGame _ -> {
                Objects.requireNonNull(game).close();
                game = null;
            }
            case ControlMessage.JoinBookings(String root) -> {
                bookings = new BookingLoad(
                        schema.heap(), root, share, book.workload().zipf());
                bookings.load();
            }
            case ControlMessage.LeaveBookings _ -> {
                try (BookingLoad left = Objects.requireNonNull(bookings)) {
                    bookings = null;
                    return left.count();
                }
            }
            case ControlMessage.Stop _ -> {
                return Objects.requireNonNull(run).stop().toBytes();
            }
            case ControlMessage.GetTally _ -> {
                return runner().recorder(runNumber, true).tally().take().toBytes();
            }
            case ControlMessage.GetTimeSpent(double fromMs) -> {
                return runner().recorder(runNumber, true)
                        .profile()
                        .atLeast(fromMs)
                        .toBytes();
            }
            case ControlMessage.BeginAudit(byte[] nodeOfShard) -> {
                auditor = new Auditor(
                        options.name("auditor-" + ProcessHandle.current().pid()),
                        book.name(),
                        ByteBuffer.wrap(nodeOfShard).asIntBuffer()::get);
                return runner().acked().toBytes();
            }
            case ControlMessage.Leave _ -> {}
        }
        return NOTHING;
    }

    private void work(ControlMessage.Piece piece) {
        Share pages = new Share(piece.index(), piece.of());
        try {
            byte[] answer = NOTHING;
            if (piece.isAudit())
                answer = Objects.requireNonNull(auditor)
                        .inspect(pages, what -> answer(new ControlMessage.Wrong(piece.index(), what)))
                        .toBytes();
            else Loader.load(book, pages, _ -> {});
            answer(new ControlMessage.PieceDone(share.index(), piece.index(), answer));
        } catch (RuntimeException e) {
            if (leaving) return;
            // Another worker may fare better with these. Anything else is a finding, which no repeat may hide.
            boolean mayBeRepeated = piece.isAudit() && (e instanceof RefusedException || e instanceof ExpiredException);
            report(new ControlMessage.Failure(e.toString(), !mayBeRepeated));
        }
    }

    private void answer(ControlMessage.Report report) {
        ControlChannel.send(schema, answers, report);
    }

    private ReplanRunner runner() {
        return Objects.requireNonNull(runner);
    }

    private void report(ControlMessage.Report report) {
        ControlChannel.send(schema, reports, report);
    }
}
