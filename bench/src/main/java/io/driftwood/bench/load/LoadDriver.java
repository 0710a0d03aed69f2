package io.driftwood.bench.load;

import io.driftwood.bench.audit.AuditFindings;
import io.driftwood.bench.audit.BookingLoad;
import io.driftwood.bench.audit.ShellGameLoad.Census;
import io.driftwood.bench.load.Tally.Count;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.AckedWrites;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Retry;
import io.driftwood.freight.WrongAnswerException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Gives orders to some {@link Worker}s, and adds up what they report. One thread uses it. */
public final class LoadDriver implements AutoCloseable {
    private static final int HELLOS_CAPACITY = 4096;
    private static final int TROUBLES_PER_SHIFT = 5;
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration MUSTER_PATIENCE = Duration.ofMinutes(10);

    /** How long to wait, after a run, for handed replans that are still on their way. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(10);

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
     * The measured part of a run.
     *
     * @param efforts by planner
     * @param all the replans that were traced
     * @param slowest by planner, the slowest 1% of them, or a few more
     */
    public record Totals(Tally tally, double seconds, List<Effort> efforts, TimeSpent all, List<TimeSpent> slowest) {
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

    /** The reports of one second, as they come in. */
    private static final class Second {
        final Tally tally = new Tally();
        int workers;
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
                ControlChannel.send(schema, worker.commands(), join);
            }
            answers(_ -> {});
        } finally {
            Retry.run(() -> scope.setRoot(root(book), null));
        }
    }

    /** @param progress is told roughly how many more orders have been loaded */
    public void load(LongConsumer progress) throws InterruptedException {
        ask(new ControlMessage.Load(), progress);
        ask(new ControlMessage.FindPages(), progress);
    }

    /**
     * Applies a load until told to stop.
     *
     * @param goOn is given each second's number, from 1, and the replans that ended in it, and says whether to go on
     */
    public Totals work(LoadSpec task, BiPredicate<Integer, Tally> goOn) throws InterruptedException {
        errorsSeen = 0;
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
        Consumer<ControlMessage.Report> note = report -> {
            if (!(report instanceof ControlMessage.Second(int number, byte[] warmUp, byte[] measured))) return;
            Tally counted = Tally.fromBytes(measured);
            total.add(counted);
            Tally early = Tally.fromBytes(warmUp);
            wrong += early.get(Count.WRONG);
            Second second = seconds.computeIfAbsent(number, _ -> new Second());
            second.tally.add(counted);
            second.tally.add(early);
            second.workers++;
        };
        answers(note);
        for (int number = 1; ; number++) {
            Second second = seconds.computeIfAbsent(number, _ -> new Second());
            for (long beganNs = System.nanoTime(); second.workers < workers.size(); note.accept(next(Retry.LIMIT))) {
                if (isPast(beganNs, Retry.LIMIT)) throw silence(Retry.LIMIT);
            }
            seconds.remove(number);
            if (!goOn.test(number, second.tally)) break;
        }
        tell(new ControlMessage.Stop());
        return finish(total, answers(note).stream().map(Effort::fromBytes).toList());
    }

    private Totals finish(Tally total, List<Effort> efforts) throws InterruptedException {
        long beganNs = System.nanoTime();
        do {
            for (byte[] rest : ask(new ControlMessage.GetTally(), _ -> {})) total.add(Tally.fromBytes(rest));
        } while (total.ended() < total.get(Count.OFFERED) && !isPast(beganNs, STRAGGLERS));
        total.settle();
        wrong += total.get(Count.WRONG);
        Effort effort = Effort.sum(efforts);
        double seconds = effort.get(Effort.Counter.ELAPSED_NS) / 1e9 / efforts.size();
        TimeSpent traced = TimeSpent.sum(timeSpent(0));
        return new Totals(
                total, seconds, efforts, traced, slowestOf(traced.replans(), total.acknowledgedPercentileMs(99)));
    }

    /** Hand-offs and migrations are not traced, and can be all of the slowest 1%. So it looks lower until it has 1% of those that are. */
    private List<TimeSpent> slowestOf(long traced, double p99Ms) throws InterruptedException {
        for (double fromMs = p99Ms; ; fromMs *= 0.9) {
            List<TimeSpent> slowest = timeSpent(fromMs);
            if (100 * TimeSpent.sum(slowest).replans() >= traced || fromMs < 0.001) return slowest;
        }
    }

    private List<TimeSpent> timeSpent(double fromMs) throws InterruptedException {
        return ask(new ControlMessage.GetTimeSpent(fromMs), _ -> {}).stream()
                .map(TimeSpent::fromBytes)
                .toList();
    }

    /** Until {@link #leaveGame}, runs play the shell game that has been laid under this root. */
    public void joinGame(String root) throws InterruptedException {
        ask(new ControlMessage.JoinGame(root), _ -> {});
    }

    /** Returns the peas that were found. Anything but those that were laid counts as a wrong answer. */
    public Census leaveGame(Census laid) throws InterruptedException {
        Census found = ask(new ControlMessage.CountPeas(), _ -> {}).stream()
                .map(Census::fromBytes)
                .reduce(Census.NONE, Census::plus);
        if (!found.equals(laid)) wrong++;
        ask(new ControlMessage.LeaveGame(), _ -> {});
        return found;
    }

    /** Loads the orders of the bookings under this root. Until {@link #leaveBookings}, runs replan those. */
    public void joinBookings(String root) throws InterruptedException {
        ask(new ControlMessage.JoinBookings(root), _ -> {});
        ask(new ControlMessage.FindPages(), _ -> {});
    }

    /** Audits them, and says what it found. Anything amiss counts as a wrong answer. */
    public String leaveBookings(BookingLoad auditor) throws InterruptedException {
        try {
            return auditor.balance(ask(new ControlMessage.LeaveBookings(), _ -> {}));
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
     * Has each worker audit a share of the book with a fresh client, and balances that against all their acknowledged writes.
     *
     * @param nodeOfShard by shard, the node that leads it
     */
    public AuditFindings audit(int[] nodeOfShard, LongConsumer progress) throws InterruptedException {
        ByteBuffer map = ByteBuffer.allocate(Integer.BYTES * nodeOfShard.length);
        map.asIntBuffer().put(nodeOfShard);
        AckedWrites acknowledged = new AckedWrites();
        for (byte[] acked : ask(new ControlMessage.GetAckedWrites(), progress))
            acknowledged.merge(AckedWrites.fromBytes(acked));
        AuditFindings findings = new AuditFindings();
        for (byte[] share : ask(new ControlMessage.RunAudit(map.array()), progress))
            findings.merge(AuditFindings.fromBytes(share));
        findings.balance(acknowledged);
        return findings;
    }

    /** Sends the workers away, as far as they can be reached. */
    @Override
    public void close() {
        try (scope;
                inbox) {
            for (ControlMessage.Hello worker : workers) scope.send(worker.commands(), new ControlMessage.Leave());
        } catch (DriftwoodException e) {
            observer.trouble("some planners could not be told to leave: " + e.getMessage());
        } finally {
            workers.clear();
        }
    }

    private List<byte[]> ask(ControlMessage.Command command, LongConsumer progress) throws InterruptedException {
        tell(command);
        return answers(report -> {
            if (report instanceof ControlMessage.Progress(long orders)) progress.accept(orders);
        });
    }

    private void tell(ControlMessage.Command command) {
        Parallel.forEach(
                workers.size(),
                workers.size(),
                i -> ControlChannel.send(schema, workers.get((int) i).commands(), command));
    }

    private List<byte[]> answers(Consumer<ControlMessage.Report> others) throws InterruptedException {
        List<byte[]> answers = new ArrayList<>();
        while (answers.size() < workers.size()) {
            ControlMessage.Report report = next(Retry.LIMIT);
            if (report instanceof ControlMessage.Done(byte[] answer)) answers.add(answer);
            else others.accept(report);
        }
        return answers;
    }

    private ControlMessage.Report next(Duration patience) throws InterruptedException {
        for (long beganNs = System.nanoTime(); !isPast(beganNs, patience); ) {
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
        }
        throw silence(patience);
    }

    private static DriftwoodException silence(Duration patience) {
        return new DriftwoodException("a planner has not been heard from for " + patience.toSeconds() + " s");
    }

    private static boolean isPast(long beganNs, Duration time) {
        return System.nanoTime() - beganNs > time.toNanos();
    }
}
