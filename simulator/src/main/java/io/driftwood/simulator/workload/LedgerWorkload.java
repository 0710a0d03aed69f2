package io.driftwood.simulator.workload;

import static io.driftwood.simulator.world.World.MS;

import io.driftwood.client.AsyncScope;
import io.driftwood.client.Draft;
import io.driftwood.client.ReadPath;
import io.driftwood.client.Ref;
import io.driftwood.client.Transaction;
import io.driftwood.client.View;
import io.driftwood.simulator.check.TransactionHistory;
import io.driftwood.simulator.world.SeededRandom;
import io.driftwood.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cells on several shards, which programs fight over with transactions and plain calls while they migrate. A ledger is an
 * immutable index of its cells. One more cell is a named root, whose value is the number of the cell that it names, from 1.
 *
 * <p>In one ledger no value is written twice, so a write that is lost, repeated, or run after its refusal shows. In the other
 * the cells are all set to 0 or all to 1, so values change and change back under a reader (X8).
 */
final class LedgerWorkload {
    /** The search for an order is exponential in the writes that overlap. */
    private static final int MAX_UNANSWERED = 7;

    private static final int WATCHERS_PER_PROGRAM = 3;

    private final World world;
    private final RootedFixtures fixtures;
    private final int migratePercent;
    private final List<Ledger> ledgers = List.of(new Ledger("accounts", 4, false), new Ledger("switches", 2, true));
    private final Set<Long> cellIds = new HashSet<>();
    private final boolean isWatched;
    private final List<Watcher> watchers = new ArrayList<>();

    private static final class Ledger {
        final String root;
        final int size;
        final boolean toggles;
        final TransactionHistory history;
        long lastWritten;
        int unanswered;
        boolean audited;
        Map<Integer, Long> last = Map.of();

        Ledger(String root, int size, boolean toggles) {
            this.root = root;
            this.size = size;
            this.toggles = toggles;
            this.history = new TransactionHistory(size + 1);
        }
    }

    /** What a body throws on purpose. */
    private static final class Objection extends RuntimeException {}

    LedgerWorkload(World world, RootedFixtures fixtures, int migratePercent, boolean isWatched) {
        this.isWatched = isWatched;
        this.world = world;
        this.fixtures = fixtures;
        this.migratePercent = migratePercent;
    }

    /** Several calls at once, each of which may lead to another, since a conflict needs two within a few round trips. */
    void play(SimulatedProgram program) {
        Ledger ledger = program.random.pick(ledgers);
        for (int left = program.random.oneOf(1, 2, 3); left > 0; left--) {
            Turn turn = find(program, ledger);
            if (turn == null) return;
            turn.play();
        }
        if (isWatched
                && watchers.stream().filter(each -> each.program == program).count() < WATCHERS_PER_PROGRAM)
            new Watcher(program, ledger).read();
    }

    /**
     * Follows a few cells for as long as its program lives. Each reading is in the ledger's history, which shows any that goes
     * backwards or was never committed (W1). The last must be the audit's (W2, W3).
     */
    private final class Watcher {
        final SimulatedProgram program;
        final Ledger ledger;
        private List<Integer> cells = List.of();
        Map<Integer, Long> seen = Map.of();

        Watcher(SimulatedProgram program, Ledger ledger) {
            this.program = program;
            this.ledger = ledger;
            watchers.add(this);
        }

        void read() {
            Turn turn = Objects.requireNonNull(find(program, ledger));
            if (cells.isEmpty()) cells = turn.some(program.random.oneOf(1, 1, 2));
            turn.ifRefused = () -> program.process().schedule(100 * MS, this::read);
            turn.then = () -> {
                world.count(turn.readings.equals(seen) ? "watches: woken for nothing" : "watches: saw a change");
                seen = turn.readings;
                // Some are slow, so that changes come before the wait as well as during it.
                program.when(program.dawdle(50 * MS).thenCompose(_ -> turn.untilChanged()), _ -> read(), _ -> {});
            };
            turn.transact(cells, List.of());
        }

        boolean isUpToDate() {
            return program.hasEnded()
                    || program.hasExpired()
                    || (!seen.isEmpty() && ledger.last.entrySet().containsAll(seen.entrySet()));
        }
    }

    /** If that is null, the program has begun to find the ledger. */
    private @Nullable Turn find(SimulatedProgram program, Ledger ledger) {
        Ref index = fixtures.find(
                program, ledger.root, scope -> scope.async().transactOnce(tx -> create(program, ledger, tx)));
        if (index == null) return null;
        if (program.fixture(ledger.root + 0) != null) return new Turn(program, ledger, index);
        program.start(new WorkloadCall<>("read an index", scope -> scope.async().read(index), index).whenDone(view -> {
            for (int cell = 0; cell < ledger.size; cell++) {
                cellIds.add(view.getId(cell));
                program.keepFixture(ledger.root + cell, Objects.requireNonNull(view.getRef(cell)));
            }
        }));
        return null;
    }

    private static CompletableFuture<Ref> create(SimulatedProgram program, Ledger ledger, Transaction tx) {
        Ref index = tx.declare(program.somewhere());
        Ref[] cells = new Ref[ledger.size];
        for (int cell = 0; cell < cells.length; cell++)
            cells[cell] = tx.create(program.somewhere(), Draft.of().longs(0));
        return CompletableFuture.completedFuture(
                tx.define(index, Draft.of().refs(cells).immutable()));
    }

    /** One call of one program's. */
    private final class Turn {
        private final SimulatedProgram program;
        private final SeededRandom random;
        private final Ledger ledger;
        private final Ref index;
        private final List<Ref> cells = new ArrayList<>();
        private final String rootCell;
        private TransactionHistory.@Nullable Call latest;
        private Runnable then = this::perhapsGoOn;
        private Runnable ifRefused = () -> {};

        // Of the latest attempt.
        private @Nullable Transaction transaction;
        private Map<Integer, Long> readings = Map.of();

        Turn(SimulatedProgram program, Ledger ledger, Ref index) {
            this.program = program;
            this.random = program.random;
            this.ledger = ledger;
            this.index = index;
            this.rootCell = ledger.root + " root";
            for (int cell = 0; cell < ledger.size; cell++)
                cells.add(Objects.requireNonNull(program.fixture(ledger.root + cell)));
        }

        void play() {
            int cell = random.nextInt(ledger.size);
            boolean writes = ledger.unanswered < MAX_UNANSWERED && random.chance(60);
            if (random.chance(migratePercent)) migrate(cells.get(cell));
            else if (random.chance(ledger.toggles ? 10 : 30)) plainCall(cell, writes && !ledger.toggles);
            else if (!ledger.toggles)
                transact(
                        some(writes ? random.nextInt(4) : 2 + random.nextInt(3)),
                        some(writes ? 1 + random.nextInt(3) : 0));
            else transact(writes && random.chance(70) ? List.of() : some(ledger.size), some(writes ? ledger.size : 0));
        }

        private void perhapsGoOn() {
            if (random.chance(ledger.toggles ? 75 : 50)) new Turn(program, ledger, index).play();
        }

        private List<Integer> some(int count) {
            int choices = !ledger.toggles && random.chance(25) ? ledger.size + 1 : ledger.size;
            List<Integer> all =
                    new ArrayList<>(IntStream.range(0, choices).boxed().toList());
            Collections.shuffle(all, random);
            return all.subList(0, count);
        }

        private void migrate(Ref cell) {
            program.start(new WorkloadCall<>("migrate a cell", scope -> program.migrate(scope, cell), cell));
        }

        private void plainCall(int cell, boolean writes) {
            TransactionHistory.Call call = begin();
            Ref ref = cells.get(cell);
            long value = random.nextInt(1, 1_000_000_000);
            if (writes) call.write(cell, value);
            start(
                    writes,
                    new WorkloadCall<>(
                            writes ? "swap a cell" : "get a cell",
                            scope -> writes
                                    ? scope.async().swapLong(ref, 0, value)
                                    : scope.async().getLong(ref, 0),
                            ref),
                    old -> call.read(cell, old));
        }

        void transact(List<Integer> reads, List<Integer> writes) {
            boolean objects = !reads.isEmpty() && random.chance(15);
            boolean retries = random.chance(50);
            String what = objects ? "throw from a transaction" : writes.isEmpty() ? "read cells" : "write cells";
            Function<Transaction, CompletableFuture<Boolean>> body = tx -> {
                TransactionHistory.Call attempt = begin();
                transaction = tx;
                return read(tx, attempt, reads).thenApply(_ -> write(tx, attempt, writes, objects));
            };
            start(
                    !writes.isEmpty(),
                    new WorkloadCall<>(what, scope -> run(scope.async(), body, retries), index),
                    _ -> {});
        }

        CompletableFuture<Void> untilChanged() {
            return Objects.requireNonNull(transaction).untilChanged();
        }

        /** An exception that comes out of a transaction is an answer, and vouches for what its body read (X8). */
        private static CompletableFuture<Boolean> run(
                AsyncScope heap, Function<Transaction, CompletableFuture<Boolean>> body, boolean retries) {
            return (retries ? heap.transact(body) : heap.transactOnce(body))
                    .exceptionallyCompose(thrown -> thrown instanceof Objection
                            ? CompletableFuture.completedFuture(false)
                            : CompletableFuture.failedFuture(thrown));
        }

        /** A body runs again only if its last attempt has had no effect. */
        private TransactionHistory.Call begin() {
            if (latest != null) {
                latest.refused();
                world.count("transactions: run again");
            }
            latest = ledger.history.begin(program.toString());
            return latest;
        }

        private <T> void start(boolean writes, WorkloadCall<T> call, Consumer<T> saw) {
            if (writes) ledger.unanswered++;
            program.start(call.whenDone(value -> {
                        saw.accept(value);
                        Objects.requireNonNull(latest).answered();
                        readings = latest.readings();
                        if (writes) ledger.unanswered--;
                        then.run();
                    })
                    .whenRefused(_ -> {
                        Objects.requireNonNull(latest).refused();
                        if (writes) ledger.unanswered--;
                        ifRefused.run();
                    }));
        }

        /** By a path from the index, all at once, or one by one and slowly. */
        private CompletableFuture<?> read(Transaction tx, TransactionHistory.Call attempt, List<Integer> reads) {
            if (random.chance(25) && !reads.isEmpty() && !reads.contains(ledger.size)) {
                ReadPath path = ReadPath.NONE;
                for (int cell : reads) path = path.and(cell);
                return tx.readAsync(index, path).thenAccept(view -> {
                    for (int cell : reads) attempt.read(cell, valueOf(view.follow(cell)));
                });
            }
            if (random.chance(40))
                return CompletableFuture.allOf(
                        reads.stream().map(cell -> read(tx, attempt, cell)).toArray(CompletableFuture[]::new));
            CompletableFuture<?> done = CompletableFuture.completedFuture(true);
            for (int cell : reads)
                done = done.thenCompose(_ -> read(tx, attempt, cell)).thenCompose(_ -> program.dawdle(30 * MS));
            return done;
        }

        private CompletableFuture<?> read(Transaction tx, TransactionHistory.Call attempt, int cell) {
            if (cell == ledger.size)
                return tx.getRootAsync(rootCell).thenAccept(named -> attempt.read(cell, cells.indexOf(named) + 1));
            return tx.readAsync(cells.get(cell), ReadPath.NONE).thenAccept(view -> attempt.read(cell, valueOf(view)));
        }

        private static long valueOf(@Nullable View cell) {
            return Objects.requireNonNull(cell).getLong(0);
        }

        private boolean write(Transaction tx, TransactionHistory.Call attempt, List<Integer> writes, boolean objects) {
            if (!writes.isEmpty()) ledger.lastWritten ^= 1;
            for (int cell : writes) {
                long value = ledger.toggles ? ledger.lastWritten : random.nextInt(1, 1_000_000_000);
                if (cell < ledger.size) {
                    tx.setLong(cells.get(cell), 0, value);
                } else {
                    value %= ledger.size + 1;
                    tx.replaceRoot(rootCell, value == 0 ? null : cells.get((int) value - 1));
                }
                if (!objects) attempt.write(cell, value);
            }
            if (objects) throw new Objection();
            return true;
        }
    }

    /** Takes a step towards a last reading of each, which shows any write that was lost. True if all are done. */
    boolean audit(SimulatedProgram auditor) {
        for (Ledger ledger : ledgers) {
            if (ledger.audited || ledger.history.size() == 0) continue;
            Turn turn = find(auditor, ledger);
            if (turn == null) return false;
            turn.then = () -> {
                ledger.audited = true;
                ledger.last = turn.readings;
            };
            turn.transact(IntStream.rangeClosed(0, ledger.size).boxed().toList(), List.of());
            return false;
        }
        return true;
    }

    /** After the audit. */
    boolean areWatchersUpToDate() {
        return watchers.stream().allMatch(Watcher::isUpToDate);
    }

    void check() {
        for (Ledger ledger : ledgers) {
            if (!ledger.history.isLinearizable())
                world.fail(
                        ledger.history.verdict("transactions are not strictly serializable"),
                        ledger.root + ledger.history.whereItFails());
        }
    }

    boolean mayBePinned(long ref) {
        return cellIds.contains(ref);
    }
}
