package io.driftwood.bench.load;

import io.driftwood.bench.audit.Audit;
import io.driftwood.bench.audit.AuditFindings;
import io.driftwood.bench.audit.BookingLoad;
import io.driftwood.bench.audit.ShellGameLoad.Census;
import io.driftwood.bench.load.Tally.Count;
import io.driftwood.client.ClosedException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.OrderBook;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Retry;
import io.driftwood.freight.WrongAnswerException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gives orders to some {@link Worker}s, and adds up what they report. One thread uses it. */
public final class LoadDriver implements AutoCloseable {
    private static final int HELLOS_CAPACITY = 4096;
    private static final int TROUBLES_PER_SHIFT = 5;
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration MUSTER_PATIENCE = Duration.ofMinutes(10);

    /** How long to wait, after a run, for handed replans that are still on their way. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(10);

    /** A page of the index has up to 4,096 orders. A piece of the audit is the larger, since its findings take 64 KB however small it is. */
    private static final int PAGES_TO_LOAD = 8;

    private static final int PAGES_TO_AUDIT = 32;
    private static final int LEAST_AUDITS_PER_WORKER = 8;
    private static final int WRONGS_SHOWN = 20;
    private static final Duration PIECE_PATIENCE = Retry.LIMIT.plusMinutes(1);

    private final Schema schema;
    private final TypedScope scope;
    private final Ref hellos;
    private final WorkerReports inbox;
    private final Observer observer;
    private final List<ControlMessage.Hello> workers = new ArrayList<>();
    private int runs;
    private int errorsSeen;
    private long wrong;

    public interface Observer {
        /** Called a few times a second while the driver waits. It may throw to give up. */
        void waiting();

        /** An example of the misses or wrong answers that a worker has met. */
        void trouble(String what);
    }

    /**
     * How far a pass over the orders has got.
     *
     * @param repeats how often a piece has been given to a further planner
     * @param slowest the planner that has had a piece for longest, or "" at the end
     */
    public record Progress(int done, int pieces, int repeats, String slowest) {}

    /**
     * The measured part of a run.
     *
     * @param efforts by planner
     * @param accounts by planner
     * @param all the replans that were traced
     * @param slowest by planner, the slowest 1% of them, or a few more
     */
    public record Totals(
            Tally tally,
            double seconds,
            List<Effort> efforts,
            List<PlannerAccount> accounts,
            TimeSpent all,
            List<TimeSpent> slowest) {
        /** Of all the planners together. */
        public Effort effort() {
            return Effort.sum(efforts);
        }

        /** How many the planners kept busy. */
        public double cores() {
            return perSecond(Effort.Counter.CPU_NS) / 1e9;
        }

        public double perSecond(Effort.Counter counter) {
            return effort().get(counter) / seconds;
        }
    }

    /** The reports of one second, as they come in. It includes replans of the warm-up. */
    public static final class Second {
        private final Tally tally = new Tally();
        private final Instant end;
        private final Map<String, Long> failedByPlanner = new TreeMap<>();
        private int workers;
        private int starved;
        private long failedStarved;

        private Second(Instant end) {
            this.end = end;
        }

        /** The replans that ended in it. */
        public Tally tally() {
            return tally;
        }

        /** By the driver's clock. A planner's second ends later, by as long as its order to start took to reach it. */
        public Instant end() {
            return end;
        }

        /** Those with no failure are left out. */
        public Map<String, Long> failedByPlanner() {
            return Collections.unmodifiableMap(failedByPlanner);
        }

        /** How many planners were. */
        public int starved() {
            return starved;
        }

        public long failedStarved() {
            return failedStarved;
        }
    }

    public LoadDriver(Driftwood heap, Observer observer) {
        this.observer = observer;
        schema = Retry.get(() -> Schema.declare(heap, ControlMessage.class));
        scope = schema.scope();
        hellos = Retry.get(() -> scope.raw().openChannel(Place.anywhere(), HELLOS_CAPACITY));
        inbox = new WorkerReports(scope);
        inbox.listenTo(hellos);
    }

    static String root(String job) {
        return job + "/workers";
    }

    /** Waits for so many workers to join the driver that is named after this order book, and puts them in a ring. */
    public void muster(String book, int count) throws InterruptedException {
        Retry.run(() -> scope.replaceRoot(
                root(book),
                scope.allocate(ControlMessage.Rendezvous.class, new ControlMessage.Rendezvous(hellos, book))));
        try {
            while (workers.size() < count) {
                if (next(MUSTER_PATIENCE) instanceof ControlMessage.Hello hello) workers.add(hello);
            }
            // Workers that share a clock are neighbours, since hand-offs between them can be timed exactly.
            workers.sort(Comparator.comparing(ControlMessage.Hello::clock));
            List<ControlMessage.JoinRing> joins = new ArrayList<>();
            for (int index = 0; index < count; index++) {
                ControlMessage.Hello worker = workers.get(index);
                ControlMessage.Hello next = workers.get((index + 1) % count);
                ControlMessage.Hello previous = workers.get((index + count - 1) % count);
                ControlMessage.JoinRing join = new ControlMessage.JoinRing(
                        index,
                        count,
                        next.handOffs(),
                        next.clock().equals(worker.clock()),
                        previous.handOffs(),
                        previous.clock().equals(worker.clock()));
                inbox.listenTo(worker.reports());
                inbox.listenTo(worker.answers());
                joins.add(join);
            }
            tellEach(joins::get);
            answers(_ -> {});
        } finally {
            Retry.run(() -> scope.setRoot(root(book), null));
        }
    }

    /** No piece is given twice: a slow planner's late write could undo a replan. */
    public void load(OrderBook book, Consumer<Progress> progress) throws InterruptedException {
        // A page takes the same round trips in any piece, so smaller pieces would only put fewer in flight.
        // With owners, the number of shares decides where the plans go.
        int count = book.workload().owners() ? workers.size() : pieces(book, PAGES_TO_LOAD, Pieces.AT_ONCE);
        handOut(false, count, progress, _ -> {});
        ask(new ControlMessage.FindPages());
    }

    private int pieces(OrderBook book, int mostPages, int leastPerWorker) {
        long pages = Audit.pages(book);
        return (int) Math.min(pages, Math.max(Math.ceilDiv(pages, mostPages), (long) leastPerWorker * workers.size()));
    }

    /** @param reports is given the first answer for each piece, and all that is reported besides answers */
    private void handOut(
            boolean isAudit, int count, Consumer<Progress> progress, Consumer<ControlMessage.Report> reports)
            throws InterruptedException {
        Pieces pieces = new Pieces(count, workers.size(), isAudit);
        for (long heardNs = System.nanoTime(); pieces.done() < count; ) {
            for (Pieces.Deal deal : pieces.deal(System.nanoTime()))
                sendSoon(workers.get(deal.worker()), new ControlMessage.Piece(isAudit, deal.piece(), count));
            String slowest = workers.get(pieces.slowestWorker()).name();
            progress.accept(new Progress(pieces.done(), count, pieces.repeats(), slowest));
            ControlMessage.Report report = poll();
            if (report instanceof ControlMessage.PieceDone done) {
                heardNs = System.nanoTime();
                if (pieces.finish(done.piece(), done.worker(), heardNs)) reports.accept(done);
            } else if (report != null) {
                reports.accept(report);
            }
            if (isPast(heardNs, PIECE_PATIENCE)) throw silence("planner " + slowest, PIECE_PATIENCE);
        }
        progress.accept(new Progress(count, count, pieces.repeats(), ""));
    }

    /** One worker's channel may be on a slow shard, which is no reason for the others to wait. */
    private void sendSoon(ControlMessage.Hello worker, ControlMessage.Piece piece) {
        Thread.startVirtualThread(() -> {
            try {
                ControlChannel.send(schema, worker.commands(), piece);
            } catch (ClosedException e) {
                // Another worker has done it, and the driver has ended.
            } catch (DriftwoodException e) {
                observer.trouble("planner " + worker.name() + " could not be given a piece: " + e);
            }
        });
    }

    /**
     * Applies a load until told to stop.
     *
     * @param goOn is given each second's number, from 1, and its reports, and says whether to go on
     */
    public Totals work(LoadSpec task, BiPredicate<Integer, Second> goOn) throws InterruptedException {
        errorsSeen = 0;
        Instant start = Instant.now();
        tell(new ControlMessage.StartRun(
                ++runs,
                task.kind().name(),
                task.ratePerS() / workers.size(),
                task.warmUpS(),
                task.surge().ratePerS() / workers.size(),
                task.surge().fromS(),
                task.surge().toS(),
                task.blocks()));
        Tally total = new Tally();
        Map<Integer, Second> seconds = new HashMap<>();
        IntFunction<Second> secondOf =
                number -> seconds.computeIfAbsent(number, _ -> new Second(start.plusSeconds(number)));
        List<PlannerAccount> accounts = workers.stream()
                .map(worker -> new PlannerAccount(worker.name()))
                .toList();
        Consumer<ControlMessage.Report> note = report -> {
            if (!(report instanceof ControlMessage.Second told)) return;
            Tally counted = Tally.fromBytes(told.measured());
            total.add(counted);
            Tally early = Tally.fromBytes(told.warmUp());
            wrong += early.get(Count.WRONG);
            PlannerAccount account = accounts.get(told.worker());
            account.addSecond(MachineTime.fromBytes(told.machine()), told.number() > task.warmUpS());
            account.add(counted);
            Second second = secondOf.apply(told.number());
            second.tally.add(counted);
            second.tally.add(early);
            second.workers++;
            long failed = counted.failed() + early.failed();
            if (failed > 0) second.failedByPlanner.put(account.name(), failed);
            if (!account.isStarved()) return;
            second.starved++;
            second.failedStarved += failed;
        };
        answers(note);
        for (int number = 1; ; number++) {
            Second second = secondOf.apply(number);
            for (long beganNs = System.nanoTime(); second.workers < workers.size(); note.accept(next(Retry.LIMIT))) {
                if (isPast(beganNs, Retry.LIMIT)) throw silence("a planner", Retry.LIMIT);
            }
            seconds.remove(number);
            if (!goOn.test(number, second)) break;
        }
        tell(new ControlMessage.Stop());
        return finish(total, answers(note).stream().map(Effort::fromBytes).toList(), accounts);
    }

    private Totals finish(Tally total, List<Effort> efforts, List<PlannerAccount> accounts)
            throws InterruptedException {
        long beganNs = System.nanoTime();
        do {
            List<byte[]> answers = ask(new ControlMessage.GetTally());
            for (int worker = 0; worker < answers.size(); worker++) {
                Tally rest = Tally.fromBytes(answers.get(worker));
                total.add(rest);
                accounts.get(worker).add(rest);
            }
        } while (total.ended() < total.get(Count.OFFERED) && !isPast(beganNs, STRAGGLERS));
        total.settle();
        wrong += total.get(Count.WRONG);
        Effort effort = Effort.sum(efforts);
        double seconds = effort.get(Effort.Counter.ELAPSED_NS) / 1e9 / efforts.size();
        TimeSpent traced = TimeSpent.sum(timeSpent(0));
        return new Totals(
                total,
                seconds,
                efforts,
                accounts,
                traced,
                slowestOf(traced.replans(), total.acknowledgedPercentileMs(99)));
    }

    /** Hand-offs and migrations are not traced, and can be all of the slowest 1%. So it looks lower until it has 1% of those that are. */
    private List<TimeSpent> slowestOf(long traced, double p99Ms) throws InterruptedException {
        for (double fromMs = p99Ms; ; fromMs *= 0.9) {
            List<TimeSpent> slowest = timeSpent(fromMs);
            if (100 * TimeSpent.sum(slowest).replans() >= traced || fromMs < 0.001) return slowest;
        }
    }

    private List<TimeSpent> timeSpent(double fromMs) throws InterruptedException {
        return ask(new ControlMessage.GetTimeSpent(fromMs)).stream()
                .map(TimeSpent::fromBytes)
                .toList();
    }

    /** Until {@link #leaveGame}, runs play the shell game that has been laid under this root. */
    public void joinGame(String root) throws InterruptedException {
        ask(new ControlMessage.JoinGame(root));
    }

    /** Returns the peas that were found. Anything but those that were laid counts as a wrong answer. */
    public Census leaveGame(Census laid) throws InterruptedException {
        Census found = ask(new ControlMessage.CountPeas()).stream()
                .map(Census::fromBytes)
                .reduce(Census.NONE, Census::plus);
        if (!found.equals(laid)) wrong++;
        ask(new ControlMessage.LeaveGame());
        return found;
    }

    /** Loads the orders of the bookings under this root. Until {@link #leaveBookings}, runs replan those. */
    public void joinBookings(String root) throws InterruptedException {
        ask(new ControlMessage.JoinBookings(root));
        ask(new ControlMessage.FindPages());
    }

    /** Audits them, and says what it found. Anything amiss counts as a wrong answer. */
    public String leaveBookings(BookingLoad auditor) throws InterruptedException {
        try {
            return auditor.balance(ask(new ControlMessage.LeaveBookings()));
        } catch (WrongAnswerException e) {
            wrong++;
            return "WRONG: " + e.getMessage();
        }
    }

    /** The wrong answers in all runs so far, their warm-ups included. */
    public long wrong() {
        return wrong;
    }

    /**
     * Has the workers audit the book with fresh clients, and balances that against all their acknowledged writes. Once it has those,
     * any one worker is enough.
     *
     * @param nodeOfShard by shard, the node that leads it
     */
    public AuditFindings audit(OrderBook book, int[] nodeOfShard, Consumer<Progress> progress)
            throws InterruptedException {
        errorsSeen = 0;
        ByteBuffer map = ByteBuffer.allocate(Integer.BYTES * nodeOfShard.length);
        map.asIntBuffer().put(nodeOfShard);
        AckedWrites acknowledged = new AckedWrites();
        for (byte[] acked : ask(new ControlMessage.BeginAudit(map.array())))
            acknowledged.merge(AckedWrites.fromBytes(acked));
        AuditFindings findings = new AuditFindings();
        Map<Integer, String> suspected = new HashMap<>();
        Set<Integer> counted = new HashSet<>();
        handOut(true, pieces(book, PAGES_TO_AUDIT, LEAST_AUDITS_PER_WORKER), progress, report -> {
            if (report instanceof ControlMessage.PieceDone done) {
                AuditFindings piece = AuditFindings.fromBytes(done.answer());
                findings.merge(piece);
                if (piece.wrong() > 0) counted.add(done.piece());
            } else if (report instanceof ControlMessage.Wrong(int piece, String what)) {
                if (suspected.putIfAbsent(piece, what) == null && suspected.size() <= WRONGS_SHOWN)
                    observer.trouble("WRONG: " + what);
            }
        });
        // What one worker read was wrong, even if the worker who finished the piece read better.
        suspected.keySet().removeAll(counted);
        suspected.values().forEach(findings::wrong);
        findings.balance(acknowledged);
        return findings;
    }

    /** Sends the workers away, as far as they can be reached. */
    @Override
    public void close() {
        try (scope;
                inbox) {
            Parallel.forEach(
                    workers.size(),
                    workers.size(),
                    i -> scope.send(workers.get((int) i).commands(), new ControlMessage.Leave()));
        } catch (DriftwoodException e) {
            observer.trouble("some planners could not be told to leave: " + e.getMessage());
        } finally {
            workers.clear();
        }
    }

    private List<byte[]> ask(ControlMessage.Command command) throws InterruptedException {
        tell(command);
        return answers(_ -> {});
    }

    private void tell(ControlMessage.Command command) {
        tellEach(_ -> command);
    }

    private void tellEach(IntFunction<ControlMessage.Command> commands) {
        Parallel.forEach(
                workers.size(),
                workers.size(),
                i -> ControlChannel.send(schema, workers.get((int) i).commands(), commands.apply((int) i)));
    }

    /** By worker. */
    private List<byte[]> answers(Consumer<ControlMessage.Report> others) throws InterruptedException {
        Map<Integer, byte[]> answers = new TreeMap<>();
        while (answers.size() < workers.size()) {
            ControlMessage.Report report = next(Retry.LIMIT);
            if (report instanceof ControlMessage.Done(int worker, byte[] answer)) answers.put(worker, answer);
            else others.accept(report);
        }
        return List.copyOf(answers.values());
    }

    private ControlMessage.Report next(Duration patience) throws InterruptedException {
        for (long beganNs = System.nanoTime(); !isPast(beganNs, patience); ) {
            ControlMessage.Report report = poll();
            if (report != null) return report;
        }
        throw silence("a planner", patience);
    }

    private ControlMessage.@Nullable Report poll() throws InterruptedException {
        switch (inbox.next(POLL)) {
            case null -> observer.waiting();
            case ControlMessage.Failure(String what, boolean fatal)
            when fatal -> throw new DriftwoodException("a planner has given up: " + what);
            case ControlMessage.Failure trouble -> {
                if (errorsSeen++ < TROUBLES_PER_SHIFT) observer.trouble(trouble.what());
            }
            case ControlMessage.Report report -> {
                return report;
            }
        }
        return null;
    }

    private static DriftwoodException silence(String who, Duration patience) {
        return new DriftwoodException(who + " has not been heard from for " + patience.toSeconds() + " s");
    }

    private static boolean isPast(long beganNs, Duration time) {
        return System.nanoTime() - beganNs > time.toNanos();
    }
}
