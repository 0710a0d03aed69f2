package io.driftwood.embedded;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Driftwood;
import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.WrongTypeException;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.HeapName;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The backups are those that releases have made, under the load of {@code golden/backup/Ledger.java}. */
class OpenBackupTest {
    private static final Path GOLDEN = Path.of("../golden/backup");
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @HeapName("Name")
    record Name(String text) {}

    static List<Path> released() throws IOException {
        try (Stream<Path> all = Files.list(GOLDEN)) {
            return all.filter(Files::isDirectory).sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("released")
    void everyReleasesBackupHasWholeTransactionsAndNoLeases(Path directory) {
        try (OpenBackup backup = OpenBackup.open(directory)) {
            checkLedger(backup.heap());
        }
    }

    static void checkLedger(Driftwood heap) {
        try (Scope scope = heap.scope(PATIENCE)) {
            Ref accounts = requireNonNull(scope.getRoot("accounts"));
            assertEquals(6000, total(accounts, scope::read));
            assertEquals(6000, (long) scope.transact(tx -> total(accounts, tx::read)));
            assertEquals(600, scope.getLong(requireNonNull(scope.getRoot("jobs")), 0));
            Schema schema = Schema.declare(heap, Name.class);
            try (TypedScope typed = schema.in(scope)) {
                assertEquals(
                        LongStream.range(0, 300).mapToObj(key -> "name " + key).toList(),
                        HeapMap.open(schema, "names", Long.class, Name.class).stream(typed)
                                .sorted(Comparator.comparing(entry -> entry.key()))
                                .map(entry -> entry.value().text())
                                .toList());
            }
        }
    }

    private static long total(Ref accounts, Function<Ref, View> read) {
        View all = read.apply(accounts);
        long total = 0;
        for (int i = 0; i < all.refCount(); i++) {
            View account = read.apply(requireNonNull(all.getRef(i)));
            assertEquals(
                    account.getLong(0),
                    read.apply(requireNonNull(account.getRef(0))).getLong(0));
            total += account.getLong(0);
        }
        return total;
    }

    @Test
    void aTransactionAsksForNothingButItsReadsAndTheTypesThatItExpects() throws IOException {
        try (OpenBackup backup = OpenBackup.open(released().getFirst());
                Scope scope = backup.heap().scope(PATIENCE)) {
            Ref accounts = requireNonNull(scope.getRoot("accounts"));
            assertEquals(
                    answersTo(backup, own -> total(accounts, own::read)),
                    answersTo(backup, own -> own.transact(tx -> total(accounts, tx::read))));

            assertThrows(
                    WrongTypeException.class,
                    () -> scope.transact(tx -> {
                        tx.expectType(accounts, 77);
                        return true;
                    }));
            assertThrows(
                    BadArgumentException.class,
                    () -> scope.transact(tx -> {
                        tx.setRef(accounts, 0, null);
                        return true;
                    }));
        }
    }

    /** A request counts once, however often it was sent. */
    private static int answersTo(OpenBackup backup, Consumer<Scope> work) {
        var answers = new AtomicInteger();
        try (Scope scope = backup.heap().scope(PATIENCE)) {
            scope.trace(span -> answers.addAndGet(span.refusal() == null ? 1 : 0));
            work.accept(scope);
            // The caller may be woken before the listener has been told.
            backup.heap().after(Duration.ZERO).join();
        }
        assertTrue(answers.get() > 120);
        return answers.get();
    }

    @Test
    void aChangeAnywhereInAFileIsRefusedAtOnce(@TempDir Path copy) throws IOException {
        Path file = copyOfOne(copy).resolve("shard-1");
        byte[] whole = Files.readAllBytes(file);
        for (int at = 0; at < whole.length; at += whole.length / 97) {
            byte[] changed = whole.clone();
            changed[at] ^= (byte) (1 << (at % 8));
            Files.write(file, changed);
            assertNamesAFile(IllegalArgumentException.class, () -> OpenBackup.open(copy));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesThatAreZeroedOrCutWhileItIsOpenFailEveryCall(boolean areCut, @TempDir Path copy) throws IOException {
        try (OpenBackup backup = OpenBackup.open(copyOfOne(copy));
                Scope scope = backup.heap().scope(PATIENCE)) {
            Ref accounts = requireNonNull(scope.getRoot("accounts"));
            for (String name : List.of("shard-1", "shard-2", "shard-3")) {
                Path file = copy.resolve(name);
                Files.write(file, new byte[areCut ? 0 : (int) Files.size(file)]);
            }
            assertNamesAFile(DriftwoodException.class, () -> total(accounts, scope::read));
            assertNamesAFile(DriftwoodException.class, () -> scope.getRoot("jobs"));
            assertNamesAFile(
                    DriftwoodException.class, () -> backup.heap().scope().transact(tx -> tx.getRoot("jobs")));
            assertNamesAFile(IllegalArgumentException.class, () -> backup.trace(new long[] {1}, (_, _) -> {}));
        }
    }

    private static Path copyOfOne(Path to) throws IOException {
        try (Stream<Path> files = Files.list(released().getLast())) {
            for (Path file : files.toList()) Files.copy(file, to.resolve(file.getFileName()));
        }
        return to;
    }

    private static void assertNamesAFile(Class<? extends RuntimeException> kind, Executable call) {
        RuntimeException failure = assertThrows(kind, call);
        assertTrue(String.valueOf(failure.getMessage()).matches(".*shard-\\d is damaged.*"), failure::toString);
    }
}
