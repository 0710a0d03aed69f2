import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Small promises that a program can check for itself. Each call names the promises that rest on it. */
final class Extras {
    private static final class Thrown extends RuntimeException {
        final Map<String, Long> reads = new HashMap<>();
    }

    static void start() {
        List<Program.Step> steps = List.of(Extras::placeAndMove, Extras::rivalsForATicket, Extras::rivalsForARoot, Extras::fetchAPair, Extras::throwFromABody, Extras::throwFromABody, Extras::unreadable);
        Program.start(2, 100, (world, scope) -> Program.anyOf(steps).take(world, scope));
        Program.start(1, 3000, (_, scope) -> sortedMap(Program.schema.in(scope)));
    }

    private static Call call(String op, String promises) {
        return new Call("extra", op).with("for", promises);
    }

    private static <T> T write(String op, Callable<T> body) {
        return new Call("extra", op).writing().run(body);
    }

    private static void placeAndMove(World world, Scope scope) {
        int from = Program.anyOf(world.shards), to = Program.anyOf(world.shards);
        Ref object, closed;
        try (Scope brief = Program.heap.scope()) {
            object = scope.keep(closed = write("allocate", () -> brief.allocate(Place.onShard(from), Draft.of().longs(from))));
        }
        call("closed", "D58").expecting(ClosedException.class, "D58", "a handle outlived its scope", () -> scope.read(closed));
        call("placed", "D62").run(() -> scope.read(object), view -> Call.require(view.shard() == from, "D62", view + " is not on shard " + from));
        int where = to;
        try {
            Registers.migrate(scope, object, Place.onShard(to));
        } catch (Call.Failed failed) {
            if (!failed.outcome.equals("refused")) throw failed;
            where = from;
            Program.sleep(3000);
        }
        int expected = where;
        Program.insist(() -> call("moved", "D25 D59").run(() -> scope.read(object), view -> Call.require(
                view.shard() == expected && view.id() == object.id(), expected == to ? "D25 D59" : "G9 D25", view + " is on shard " + view.shard() + " and not " + expected + ", after a move from " + from + " to " + to)));
    }

    /** The outcomes of three calls at once. */
    private static List<String> race(Callable<?> call) throws Exception {
        List<FutureTask<String>> rivals = new ArrayList<>();
        for (int i = 0; i < 3; i++) rivals.add(new FutureTask<>(() -> {
            try {
                call.call();
                return "done";
            } catch (Call.Failed failed) {
                return failed.outcome;
            }
        }));
        rivals.forEach(Thread::startVirtualThread);
        List<String> outcomes = new ArrayList<>();
        for (var rival : rivals) outcomes.add(rival.get());
        return outcomes;
    }

    private static void requireOneWinner(String promises, List<String> outcomes) {
        call("winner", promises).run(() -> outcomes, _ -> Call.require(
                Collections.frequency(outcomes, "done") < 2 && Collections.frequency(outcomes, "declined") < 3, promises, "three rivals got " + outcomes));
    }

    private static void rivalsForATicket(World world, Scope scope) throws Exception {
        long start = Call.now();
        Ref object = write("allocate", () -> scope.allocate(world.somewhere(), Draft.of().longs(1)));
        byte[] ticket = write("issue", () -> scope.issueTicket(object, Duration.ofSeconds(20)));
        if (Program.dice(2) == 0) Registers.migrate(scope, object, world.somewhere());
        List<String> outcomes = race(() -> new Call("extra", "redeem").writing().allowing(NoTicketException.class).run(
                () -> scope.redeem(ticket), same -> Call.require(same.id() == object.id(), "D63", "a ticket gave another object")));
        if (Call.now() - start < 20_000_000) requireOneWinner("D63", outcomes);
    }

    private static void rivalsForARoot(World world, Scope scope) throws Exception {
        String name = "extra-" + Call.newId();
        requireOneWinner("D60", race(() -> {
            Ref object = write("allocate", () -> scope.allocate(world.somewhere(), Draft.of().longs(1)));
            return new Call("extra", "setRoot").writing().allowing(BadArgumentException.class).run(() -> {
                if (Program.dice(2) == 0) scope.setRoot(name, object);
                else scope.transact(tx -> {
                    tx.setRoot(name, object);
                    return null;
                });
                return null;
            });
        }));
        write("removeRoot", () -> scope.replaceRoot(name, null));
    }

    private static void fetchAPair(World world, Scope scope) {
        Place place = Place.onShard(Program.anyOf(world.shards));
        Ref second = write("allocate", () -> scope.allocate(place, Draft.of().longs(0)));
        Ref first = write("allocate", () -> scope.allocate(place, Draft.of().longs(0).refs(second)));
        Ref far = write("allocate", () -> scope.allocate(world.somewhere(), Draft.of().longs(0)));
        var writer = CompletableFuture.runAsync(() -> write("transact", () -> scope.transact(tx -> {
            for (Ref each : List.of(far, second, first)) tx.setLong(each, 0, 1);
            return null;
        })), Thread::startVirtualThread).exceptionally(_ -> null);
        try {
            for (int i = 0; i < 8 && !writer.isDone(); i++)
                call("fetch", "D61").run(() -> scope.read(first, ReadPath.edge(0)), view -> Call.require(view.getLong(0) == view.follow(0).getLong(0), "D61", "a fetch on one shard saw " + view.getLong(0) + " and " + view.follow(0).getLong(0)));
        } finally {
            writer.join();
        }
    }

    /** What a body had read when its exception reached the caller joins the history. What it wrote must never be seen. */
    private static void throwFromABody(World world, Scope scope) {
        Call c = new Call("ledger", "thrown").with("for", "G17");
        c.run(() -> {
            try {
                return scope.transact(tx -> {
                    c.attempt();
                    Thrown thrown = new Thrown();
                    for (int i : List.of(4, 6, 8 + Program.dice(8))) thrown.reads.put("account" + i, tx.read(world.accounts.get(i)).getLong(0));
                    if (Program.dice(2) == 0) tx.setLong(world.accounts.get(4), 0, -1);
                    throw thrown;
                });
            } catch (Thrown thrown) {
                thrown.reads.forEach(c::reads);
                return null;
            }
        });
    }

    private static void unreadable(World world, Scope scope) {
        TypedScope typed = Program.schema.in(scope);
        Ref channel = write("open", () -> scope.openChannel(world.somewhere(), 1));
        write("send", () -> Program.heap.await(scope.async().send(channel, Draft.of().longs(7))));
        call("unreadable", "D65").with("many", true).writing().expecting(UnreadableMessageException.class, "D65", "an untyped message was read as a record, or was missed",
                () -> typed.transact(tx -> tx.receive(channel, Maps.Cell.class, Duration.ofSeconds(1))));
        call("kept", "D65").with("many", true).writing().run(() -> scope.receive(channel, Duration.ofSeconds(30)), message -> Call.require(message.isPresent(), "D65", "an unreadable message did not come again in 30 s"));
    }

    private static void sortedMap(TypedScope scope) {
        Comparator<String> byCodePoint = (a, b) -> Arrays.compare(a.codePoints().toArray(), b.codePoints().toArray());
        TreeMap<String, Long> model = new TreeMap<>(byCodePoint);
        List<String> letters = List.of("", "a", "\u0000", "\u00e9", "\uffff", "\ud83d\ude00");
        try (var map = new Call("extra", "create").with("many", true).writing().run(() -> HeapSortedMap.create(Program.schema, String.class, Maps.Cell.class))) {
            for (int i = 0; i < 12; i++) {
                String key = Program.anyOf(letters) + Program.anyOf(letters);
                long version = Call.newId();
                var old = new Call("extra", "handle").run(() -> map.handle(scope, key));
                write("put", () -> map.put(scope, key, new Maps.Cell(version)));
                Long before = model.put(key, version);
                call("old", "D68").run(() -> old == null ? null : (Long) scope.get(old).version(), seen -> Call.require(Objects.equals(seen, before), "D68", "an old handle shows " + seen + " and not " + before));
            }
            call("order", "D67").with("many", true).run(() -> map.keys(scope).toList(), keys -> Call.require(keys.equals(List.copyOf(model.keySet())), "D67", "a sorted map's keys are not in the order of their code points"));
        }
    }
}
