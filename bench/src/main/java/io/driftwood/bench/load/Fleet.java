package io.driftwood.bench.load;

import io.driftwood.bench.audit.Findings;
import io.driftwood.bench.audit.ShellGame.Census;
import io.driftwood.bench.load.Tally.Count;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.freight.Ledger;
import io.driftwood.freight.Parallel;
import io.driftwood.freight.Patience;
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

/** Gives orders to some {@link Desk}s, and adds up what they report. One thread uses it. */
public final class Fleet implements AutoCloseable {
    private static final int HELLOS_CAPACITY = 4096;
    private static final int TROUBLES_PER_SHIFT = 5;
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration MUSTER_PATIENCE = Duration.ofMinutes(10);

    /** How long to wait, after a shift, for handed replans that are still on their way. */
    private static final Duration STRAGGLERS = Duration.ofSeconds(10);

    private final Schema schema;
    private final TypedScope scope;
    private final Ref hellos;
    private final Inbox inbox;
    private final Observer observer;
    private final List<Memo.Hello> desks = new ArrayList<>();
    private int shifts;
    private int troubles;
    private long wrong;

    public interface Observer {
        /** Called a few times a second while the fleet waits. It may throw to give up. */
        void waiting();

        /** An example of the misses or wrong answers that a desk has met. */
        void trouble(String what);
    }

    /**
     * The measured part of a shift.
     *
     * @param cores how many the planners kept busy
     */
    public record Totals(Tally tally, double seconds, double cores, double packetsPerS) {}

    /** The reports of one second, as they come in. */
    private static final class Second {
        final Tally tally = new Tally();
        int desks;
    }

    public Fleet(Driftwood heap, Observer observer) {
        this.observer = observer;
        schema = Patience.get(() -> Schema.declare(heap, Memo.class));
        scope = schema.scope();
        hellos = Patience.get(() -> scope.raw().openChannel(Place.anywhere(), HELLOS_CAPACITY));
        inbox = new Inbox(scope);
        inbox.listenTo(hellos);
    }

    static String root(String fleet) {
        return fleet + "/fleet";
    }

    /** Waits for so many desks to join the fleet that is named after this order book, and seats them. */
    public void muster(String book, int count) throws InterruptedException {
        Patience.run(() -> scope.setRoot(root(book), scope.allocate(Memo.Office.class, new Memo.Office(hellos, book))));
        try {
            while (desks.size() < count) {
                if (next(MUSTER_PATIENCE) instanceof Memo.Hello hello) desks.add(hello);
            }
            // Desks that share a clock sit together, since hand-offs between them can be timed exactly.
            desks.sort(Comparator.comparing(Memo.Hello::clock));
            for (int index = 0; index < count; index++) {
                Memo.Hello desk = desks.get(index);
                Memo.Hello next = desks.get((index + 1) % count);
                Memo.Hello previous = desks.get((index + count - 1) % count);
                Memo.Sit sit = new Memo.Sit(
                        index,
                        count,
                        next.tray(),
                        next.clock().equals(desk.clock()),
                        previous.tray(),
                        previous.clock().equals(desk.clock()));
                inbox.listenTo(desk.reports());
                Post.send(schema, desk.commands(), sit);
            }
            answers(_ -> {});
        } finally {
            Patience.run(() -> scope.setRoot(root(book), null));
        }
    }

    /** @param progress is told roughly how many more orders have been loaded */
    public void load(LongConsumer progress) throws InterruptedException {
        ask(new Memo.Load(), progress);
        ask(new Memo.FindPages(), progress);
    }

    /**
     * Runs a shift.
     *
     * @param goOn is given each second's number, from 1, and the replans that ended in it, and says whether to go on
     */
    public Totals work(Task task, BiPredicate<Integer, Tally> goOn) throws InterruptedException {
        troubles = 0;
        tell(new Memo.Work(++shifts, task.kind().name(), task.ratePerS() / desks.size(), task.warmUpS()));
        Tally total = new Tally();
        Map<Integer, Second> seconds = new HashMap<>();
        Consumer<Memo.Report> note = report -> {
            if (!(report instanceof Memo.Second(int number, byte[] warmUp, byte[] measured))) return;
            Tally counted = Tally.fromBytes(measured);
            total.add(counted);
            Tally early = Tally.fromBytes(warmUp);
            wrong += early.get(Count.WRONG);
            Second second = seconds.computeIfAbsent(number, _ -> new Second());
            second.tally.add(counted);
            second.tally.add(early);
            second.desks++;
        };
        answers(note);
        for (int number = 1; ; number++) {
            Second second = seconds.computeIfAbsent(number, _ -> new Second());
            for (long beganNs = System.nanoTime(); second.desks < desks.size(); note.accept(next(Patience.LIMIT))) {
                if (isPast(beganNs, Patience.LIMIT)) throw silence(Patience.LIMIT);
            }
            seconds.remove(number);
            if (!goOn.test(number, second.tally)) break;
        }
        tell(new Memo.Stop());
        return finish(total, answers(note).stream().map(Shift.Effort::fromBytes).toList());
    }

    private Totals finish(Tally total, List<Shift.Effort> efforts) throws InterruptedException {
        long beganNs = System.nanoTime();
        do {
            for (byte[] rest : ask(new Memo.Count(), _ -> {})) total.add(Tally.fromBytes(rest));
        } while (total.ended() < total.get(Count.OFFERED) && !isPast(beganNs, STRAGGLERS));
        total.settle();
        wrong += total.get(Count.WRONG);
        double seconds =
                efforts.stream().mapToLong(Shift.Effort::elapsedNs).average().orElseThrow() / 1e9;
        double cpuS = efforts.stream().mapToLong(Shift.Effort::cpuNs).sum() / 1e9;
        return new Totals(
                total,
                seconds,
                cpuS / seconds,
                efforts.stream().mapToLong(Shift.Effort::packets).sum() / seconds);
    }

    /** Until {@link #leaveGame}, shifts play the shell game that has been laid under this root. */
    public void joinGame(String root) throws InterruptedException {
        ask(new Memo.JoinGame(root), _ -> {});
    }

    /** Returns the peas that were found. Anything but those that were laid counts as a wrong answer. */
    public Census leaveGame(Census laid) throws InterruptedException {
        Census found = ask(new Memo.CountPeas(), _ -> {}).stream()
                .map(Census::fromBytes)
                .reduce(Census.NONE, Census::plus);
        if (!found.equals(laid)) wrong++;
        ask(new Memo.LeaveGame(), _ -> {});
        return found;
    }

    /** The wrong answers in all shifts so far, their warm-ups included. */
    public long wrong() {
        return wrong;
    }

    /**
     * Has each desk audit a share of the book with a fresh client, and balances that against all their ledgers.
     *
     * @param nodeOfShard by shard, the node that leads it
     */
    public Findings audit(int[] nodeOfShard, LongConsumer progress) throws InterruptedException {
        ByteBuffer map = ByteBuffer.allocate(Integer.BYTES * nodeOfShard.length);
        map.asIntBuffer().put(nodeOfShard);
        Ledger acknowledged = new Ledger();
        for (byte[] ledger : ask(new Memo.ShowLedger(), progress)) acknowledged.merge(Ledger.fromBytes(ledger));
        Findings findings = new Findings();
        for (byte[] share : ask(new Memo.Inspect(map.array()), progress)) findings.merge(Findings.fromBytes(share));
        findings.balance(acknowledged);
        return findings;
    }

    /** Sends the desks away, as far as they can be reached. */
    @Override
    public void close() {
        try (scope;
                inbox) {
            for (Memo.Hello desk : desks) scope.send(desk.commands(), new Memo.Leave());
        } catch (DriftwoodException e) {
            observer.trouble("some planners could not be told to leave: " + e.getMessage());
        } finally {
            desks.clear();
        }
    }

    private List<byte[]> ask(Memo.Command command, LongConsumer progress) throws InterruptedException {
        tell(command);
        return answers(report -> {
            if (report instanceof Memo.Progress(long orders)) progress.accept(orders);
        });
    }

    private void tell(Memo.Command command) {
        Parallel.forEach(
                desks.size(),
                desks.size(),
                i -> Post.send(schema, desks.get((int) i).commands(), command));
    }

    private List<byte[]> answers(Consumer<Memo.Report> others) throws InterruptedException {
        List<byte[]> answers = new ArrayList<>();
        while (answers.size() < desks.size()) {
            Memo.Report report = next(Patience.LIMIT);
            if (report instanceof Memo.Done(byte[] answer)) answers.add(answer);
            else others.accept(report);
        }
        return answers;
    }

    private Memo.Report next(Duration patience) throws InterruptedException {
        for (long beganNs = System.nanoTime(); !isPast(beganNs, patience); ) {
            switch (inbox.next(POLL)) {
                case null -> observer.waiting();
                case Memo.Trouble(String what, boolean fatal)
                when fatal -> throw new DriftwoodException("a planner has given up: " + what);
                case Memo.Trouble trouble -> {
                    if (troubles++ < TROUBLES_PER_SHIFT) observer.trouble(trouble.what());
                }
                case Memo.Report report -> {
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
