import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Consumer;
import java.util.stream.*;

/** Ways of calling that once lost data or answered wrongly, each named for its bug. Most work on objects that nobody else has, so the right answer is known. */
final class Habits {
    private static final List<Program.Step> ALL = List.of(Habits::updateInPlace, Habits::shiftWhileStreaming, Habits::appendFromManyThreads, Habits::receiveAnotherType,
            Habits::addOnAPool, Habits::compareWithALookedUpHandle, Habits::writeARowThatShrinks, Habits::keepABorrowedHandle, Habits::streamWhileVoiding, Habits::openWithAnotherKey);

    record Coach(byte[] seats) {}

    static void start(int threads, int restMs) {
        Program.start(threads, restMs, (world, scope) -> Program.anyOf(ALL).take(world, scope));
    }

    private static <T> T write(String op, Callable<T> body) {
        return new Call("habit", op).with("many", true).writing().run(body);
    }

    private static <T> void check(String op, Callable<T> read, Consumer<T> then) {
        Program.insist(() -> new Call("habit", op).with("many", true).run(read, then));
    }

    private static <T> void expect(String op, String promises, T expected, Callable<T> read) {
        check(op, read, found -> Call.require(Objects.equals(expected, found), promises, "it has " + found + ", and should have " + expected));
    }

    private static HeapMap<Long, Maps.Cell> mapOf(TypedScope scope, int size) {
        HeapMap<Long, Maps.Cell> map = write("create", () -> HeapMap.create(Program.schema, Long.class, Maps.Cell.class));
        try {
            write("fill", () -> scope.transact(tx -> LongStream.range(0, size).mapToObj(key -> map.put(tx, key, new Maps.Cell(key))).toList()));
            return map;
        } catch (Call.Failed failed) {
            map.close();
            throw failed;
        }
    }

    /** collections-17. */
    private static void updateInPlace(World world, Scope raw) {
        TypedScope scope = Program.schema.in(raw);
        try (var coaches = write("create", () -> HeapMap.create(Program.schema, Long.class, Coach.class))) {
            write("put", () -> coaches.put(scope, 0L, new Coach(new byte[8])));
            write("update", () -> coaches.update(scope, 0L, coach -> {
                coach.seats()[7] = 1;
                return coach;
            }));
            expect("updated in place", "B1 G1 D4", (byte) 1, () -> coaches.get(scope, 0L).seats()[7]);
        }
    }

    /** collections-1. The map has several leaves. */
    private static void shiftWhileStreaming(World world, Scope raw) {
        TypedScope scope = Program.schema.in(raw);
        try (var seats = mapOf(scope, 150)) {
            write("shift", () -> scope.transact(tx -> {
                seats.stream(tx).forEach(seat -> seats.put(tx, (seat.key() + 1) % 150, seat.value()));
                return null;
            }));
            expect("shifted", "G17 G22", 150L, () -> seats.stream(scope).filter(seat -> (seat.value().version() + 1) % 150 == seat.key()).count());
        }
    }

    /** collections-20. */
    private static void appendFromManyThreads(World world, Scope raw) {
        TypedScope scope = Program.schema.in(raw);
        try (var list = write("create", () -> HeapList.create(Program.schema, Maps.Cell.class))) {
            write("append", () -> scope.transact(tx -> LongStream.range(0, 60).parallel().map(i -> list.add(tx, new Maps.Cell(i))).sum()));
            expect("appended", "B1 G1 G17", LongStream.range(0, 60).boxed().toList(), () -> list.stream(scope).map(each -> each.value().version()).sorted().toList());
        }
    }

    /** client-1. The message must be in the exception, or still in the channel. */
    private static void receiveAnotherType(World world, Scope raw) {
        TypedScope scope = Program.schema.in(raw);
        Ref channel = write("open", () -> raw.openChannel(world.somewhere(), 1));
        long number = Call.newId();
        write("send", () -> Program.heap.await(scope.sendAsync(channel, new Maps.Cell(number))));
        long taken = write("receive", () -> {
            try {
                scope.receive(channel, Coach.class, Duration.ofSeconds(1));
                throw new Call.Wrong("G10", "a confirmed message was missing, or was read as another type");
            } catch (UnreadableMessageException e) {
                return e.taken().view().getLong(0);
            } catch (WrongTypeException _) {
                return raw.receive(channel, Duration.ofSeconds(1)).map(message -> message.view().getLong(0)).orElse(0L);
            }
        });
        expect("unreadable", "G10 D1", number, () -> taken);
    }

    /** client-2. More calls block than the pool may have threads. */
    private static void addOnAPool(World world, Scope scope) {
        try (var pool = new ForkJoinPool(2, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, false, 0, 3, 1, null, 1, TimeUnit.SECONDS)) {
            for (int i = 0; i < 12; i++) pool.submit(() -> {
                Call c = new Call("counter", "add").with("counter", "counter1");
                c.sending().run(() -> scope.getAndAdd(world.counters.get(1), 0, 1), old -> c.with("count", old));
            });
        }
    }

    /** client-8. */
    private static void compareWithALookedUpHandle(World world, Scope scope) {
        byte[] key = {1};
        Batch fill = scope.batch(world.somewhere());
        Ref value = fill.allocate(Draft.of()), holder = fill.allocate(Draft.of().refs(value));
        Ref table = fill.allocate(Draft.of().longs(0).bytes(new byte[0], new byte[] {-1}));
        fill.swapEntry(table, key, 8, value);
        write("put", () -> Program.heap.await(fill.commitAsync()));
        Batch compare = scope.batch();
        Result<Boolean> wrote = compare.compareAndSetRef(holder, 0, compare.lookUp(table, key), null);
        write("compare", () -> Program.heap.await(compare.commitAsync()));
        expect("compared", "B2 G2", List.of(true, true), () -> List.of(wrote.get(), scope.getRef(holder, 0) == null));
    }

    /** client-9. A rival shortens the row after the first attempt has read its length. */
    private static void writeARowThatShrinks(World world, Scope scope) {
        Ref length = write("allocate", () -> scope.allocate(world.somewhere(), Draft.of().longs(3)));
        Ref row = write("allocate", () -> scope.allocate(world.somewhere(), Draft.of().longs(0, 0, 0)));
        CompletableFuture<Void> read = new CompletableFuture<>();
        CompletableFuture<?> rival = read.thenRunAsync(() -> write("shorten", () -> scope.transact(tx -> {
            tx.setLong(length, 0, 1);
            tx.setFields(row, Draft.of().longs(0));
            return null;
        })), Thread::startVirtualThread);
        write("write the last", () -> scope.transact(tx -> {
            int last = (int) tx.read(length).getLong(0) - 1;
            read.complete(null);
            rival.exceptionally(_ -> null).join();
            tx.setLong(row, last, 7);
            return null;
        }));
        if (!rival.isCompletedExceptionally()) expect("shortened", "G17", 7L, () -> scope.getLong(row, 0));
    }

    /** collector-2. The only other handle goes while the body runs. The commit may be refused for that, but the view's handle must hold. */
    private static void keepABorrowedHandle(World world, Scope scope) {
        long tag = Call.newId();
        Ref box = write("allocate", () -> scope.allocate(world.somewhere(), Draft.of(0, 1, 0, 0)));
        try (Scope lender = Program.heap.scope()) {
            Ref ring = write("make", () -> lender.transact(tx -> Couriers.ring(world, tx, tag)));
            List<Ref> kept = new ArrayList<>();
            try {
                new Call("habit", "borrow").with("many", true).writing().allowing(ClosedException.class).run(() -> scope.transactOnce(tx -> {
                    tx.setRef(box, 0, ring);
                    Ref shown = tx.read(box).getRef(0);
                    lender.close();
                    Program.sleep(Program.dice(1500));
                    return kept.add(scope.keep(shown));
                }));
            } catch (Call.Failed failed) {
                if (!failed.outcome.equals("declined")) throw failed;
            }
            for (Ref same : kept) Couriers.verify(scope, same, tag, "borrowed");
        }
    }

    /** collections-2. One transaction replaces a key's value and voids the old one, so no key ever has a void one. */
    private static void streamWhileVoiding(World world, Scope raw) {
        TypedScope scope = Program.schema.in(raw);
        try (var tickets = mapOf(scope, 4)) {
            CompletableFuture<?> voiding = CompletableFuture.runAsync(() -> LongStream.range(0, 8).forEach(i -> write("void", () -> scope.transact(tx -> {
                tx.set(tickets.handle(tx, i % 4), Maps.Cell.VERSION, -1L);
                return tickets.put(tx, i % 4, new Maps.Cell(i));
            }))), Thread::startVirtualThread);
            try {
                while (!voiding.isDone()) expect("streamed", "D4", 4L, () -> tickets.stream(scope).filter(each -> each.value().version() >= 0).count());
            } finally {
                voiding.exceptionally(_ -> null).join();
            }
        }
    }

    /** collections-3. */
    private static void openWithAnotherKey(World world, Scope scope) {
        new Call("habit", "open").with("many", true).writing().expecting(DeclarationException.class, "D14", "a map opened with another key type",
                () -> HeapMap.open(Program.schema, "cells", String.class, Maps.Cell.class));
    }
}
