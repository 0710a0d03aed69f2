import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A program that runs unchanged on the release and on this build. {@code load SEEDS FILE} writes until it is killed, and notes in
 * the file all that is confirmed. {@code check SEEDS FILE} reads all of that back.
 */
public final class Depot {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final int ACCOUNTS = 8;
    private static final int BALANCE = 1000;
    private static final int TERMINALS = 7;

    @Immutable
    public record Shipment(long number, String terminal, String notes) {
        static final Index<Shipment, String> BY_TERMINAL = Index.of("terminal", String.class, Shipment::terminal);
        static final Index<Shipment, Side> BY_SIDE = Index.of("side", Side.class, each -> Side.PORT);

        static Shipment of(long number) {
            return new Shipment(number, "T" + number % TERMINALS, "x".repeat((int) (number % 300)));
        }
    }

    public enum Side {
        PORT,
        STARBOARD
    }

    public record Berth(String terminal, Side side) {}

    private interface Step {
        /** Returns what has been confirmed. */
        String run(Scope scope, long turn) throws Exception;
    }

    private final Driftwood heap;
    private final Schema schema;
    private final HeapMap<Long, Shipment> shipments;
    private final HeapMap<Berth, Shipment> berths;
    private final HeapList<Shipment> arrivals;
    private final List<Integer> shards;

    private Depot(String seeds) {
        heap = Driftwood.connect(seeds.split(","));
        schema = Schema.declare(heap, Shipment.class);
        shipments = HeapMap.open(schema, "shipments", Long.class, Shipment.class, Shipment.BY_TERMINAL);
        berths = HeapMap.open(schema, "berths", Berth.class, Shipment.class, Shipment.BY_SIDE);
        arrivals = HeapList.open(schema, "arrivals", Shipment.class);
        shards = heap.nodes().stream().flatMap(node -> node.shards().stream()).sorted().toList();
    }

    public static void main(String[] arguments) throws Exception {
        Depot depot = new Depot(arguments[1]);
        if (arguments[0].equals("load")) {
            depot.load(new PrintStream(new FileOutputStream(arguments[2]), true));
        } else {
            depot.check(Files.readAllLines(Path.of(arguments[2])));
            System.out.println("All is there.");
            System.exit(0);
        }
    }

    private Place shard(long number) {
        return Place.onShard(shards.get((int) (number % shards.size())));
    }

    private void load(PrintStream out) {
        try (Scope scope = heap.scope(PATIENCE)) {
            for (int i = 0; i < ACCOUNTS; i++)
                scope.setRoot("account " + i, scope.allocate(shard(i), Draft.of(1, 1, 2, 0).setLong(0, BALANCE)));
            berths.put(schema.in(scope), new Berth("T1", Side.STARBOARD), Shipment.of(1));
            scope.setRoot("jobs", scope.openChannel(shard(1), 1_000_000));
            scope.setRoot("nomad", scope.allocate(shard(2), Draft.of().longs(0)));
        }
        repeat(out, "put", (scope, turn) -> {
            TypedScope typed = schema.in(scope);
            shipments.put(typed, turn, Shipment.of(turn));
            return turn + " " + shipments.handle(typed, turn).ref().id();
        });
        repeat(out, "listed", (scope, turn) -> "" + arrivals.add(schema.in(scope), Shipment.of(turn)));
        for (int thread = 0; thread < 4; thread++) {
            int first = 2 * thread;
            repeat(out, "transfer", (scope, turn) -> transfer(scope, first, turn));
        }
        repeat(out, "moved", (scope, turn) -> {
            Ref nomad = scope.getRoot("nomad");
            scope.migrate(nomad, shard(turn));
            return (scope.getAndAdd(nomad, 0, 1) + 1) + " " + nomad.id();
        });
        repeat(out, "sent", (scope, turn) -> {
            Ref parcel = scope.allocate(shard(turn), Draft.of().longs(turn));
            scope.send(scope.getRoot("jobs"), Long.toString(turn).getBytes(), parcel);
            return turn + " " + parcel.id();
        });
        repeat(out, "got", (scope, turn) -> {
            Thread.sleep(30);
            return new String(scope.receive(scope.getRoot("jobs"), PATIENCE).orElseThrow().bytes());
        });
        repeat(out, "ticket", (scope, turn) -> {
            Ref held = scope.allocate(shard(turn), Draft.of().longs(turn));
            return turn + " " + held.id() + " " + HexFormat.of().formatHex(scope.issueTicket(held, Duration.ofHours(1)));
        });
        repeat(out, "dropped", (scope, turn) -> {
            Ref one = scope.allocate(shard(turn), Draft.of(0, 1, 0, 0));
            scope.setRef(one, 0, scope.allocate(shard(turn + 1), Draft.of().refs(one)));
            if (turn % 20 == 19) heap.operator().collect();
            return "" + one.id();
        });
    }

    /** Two accounts on two shards, and a receipt on a third, to which both point. */
    private String transfer(Scope scope, int first, long turn) {
        Ref from = scope.getRoot("account " + first);
        Ref to = scope.getRoot("account " + (first + 1));
        scope.transact(tx -> {
            View payer = tx.read(from);
            Ref receipt = tx.create(shard(first + 2), Draft.of().longs(turn + 1).refs(payer.getRef(0)));
            for (Ref account : List.of(from, to)) {
                tx.setLong(account, 0, tx.read(account).getLong(0) + (account == from ? -1 : 1));
                tx.setLong(account, 1, turn + 1);
                tx.setRef(account, 0, receipt);
            }
            return null;
        });
        return first + " " + (turn + 1);
    }

    /** A thread ends at its first failure, so at most one call of each has an unknown outcome. */
    private void repeat(PrintStream out, String kind, Step step) {
        new Thread(() -> {
                    for (long turn = 0; ; turn++) {
                        try (Scope scope = heap.scope(PATIENCE)) {
                            out.print(kind + " " + step.run(scope, turn) + "\n");
                            if (!kind.equals("put")) Thread.sleep(10);
                        } catch (Exception e) {
                            e.printStackTrace();
                            return;
                        }
                    }
                })
                .start();
    }

    private void check(List<String> lines) throws InterruptedException {
        collect();
        checkObjects(lines);
        try (Scope scope = heap.scope(PATIENCE)) {
            checkMessages(scope, lines);
            for (String[] line : linesOf(lines, "ticket")) {
                Ref held = scope.redeem(HexFormat.of().parseHex(line[3]));
                expect("a ticket's object", line[1] + " " + line[2], scope.getLong(held, 0) + " " + held.id());
            }
            Set<Long> dropped = new HashSet<>();
            for (String[] line : linesOf(lines, "dropped")) dropped.add(Long.parseLong(line[1]));
            for (long id : dropped) expect("a dead ring is there", false, scope.exists(id));
            for (var made : IntStream.range(0, 5000)
                    .mapToObj(i -> scope.async().allocate(shard(i), Draft.of()))
                    .toList()) expect("an id is used again", false, dropped.contains(made.join().id()));
            shipments.put(schema.in(scope), -1L, Shipment.of(3));
            expect("a new entry", Shipment.of(3), shipments.get(schema.in(scope), -1L));
        }
    }

    private void collect() throws InterruptedException {
        long cycles = heap.operator().status().fullCycles() + 3;
        for (; heap.operator().status().fullCycles() < cycles; Thread.sleep(50)) heap.operator().collect();
    }

    private void checkObjects(List<String> lines) {
        try (Scope scope = heap.scope(PATIENCE)) {
            TypedScope typed = schema.in(scope);
            List<String[]> puts = linesOf(lines, "put");
            puts.parallelStream().forEach(line -> {
                long key = Long.parseLong(line[1]);
                expect("an entry", Shipment.of(key), shipments.get(typed, key));
                expect("its id", line[2], "" + shipments.handle(typed, key).ref().id());
            });
            long size = atLeast("the map's size", puts.size(), shipments.size(typed));
            expect(
                    "the index",
                    LongStream.range(0, size).filter(key -> key % TERMINALS == 3).boxed().toList(),
                    shipments.find(typed, Shipment.BY_TERMINAL, "T3").map(each -> each.key()).sorted().toList());
            size = atLeast("the list's size", linesOf(lines, "listed").size(), arrivals.size(typed));
            expect(
                    "the list",
                    LongStream.range(0, size).mapToObj(Shipment::of).toList(),
                    arrivals.stream(typed).map(each -> each.value()).toList());
            expect(
                    "the berths",
                    List.of(new Berth("T1", Side.STARBOARD)),
                    berths.find(typed, Shipment.BY_SIDE, Side.PORT).map(each -> each.key()).toList());
            expect("a berth", Shipment.of(1), berths.get(typed, new Berth("T1", Side.STARBOARD)));
            String[] moved = linesOf(lines, "moved").getLast();
            Ref nomad = scope.getRoot("nomad");
            expect("the id of what has moved", moved[2], "" + nomad.id());
            atLeast("its count", Long.parseLong(moved[1]), scope.getLong(nomad, 0));
            scope.migrate(nomad, shard(0));
            for (int first = 0; first < ACCOUNTS; first += 2) checkAccounts(scope, first, lines);
        }
    }

    private void checkAccounts(Scope scope, int first, List<String> lines) {
        View from = scope.read(scope.getRoot("account " + first));
        View to = scope.read(scope.getRoot("account " + (first + 1)));
        long confirmed = linesOf(lines, "transfer").stream()
                .filter(line -> line[1].equals("" + first))
                .count();
        long done = atLeast("transfers", confirmed, from.getLong(1));
        expect(
                "both halves of a transfer",
                List.of(BALANCE - done, BALANCE + done, done, from.getId(0)),
                List.of(from.getLong(0), to.getLong(0), to.getLong(1), to.getId(0)));
        for (Ref receipt = from.getRef(0); done > 0; done--) {
            View read = scope.read(receipt);
            expect("a receipt", done, read.getLong(0));
            receipt = read.getRef(0);
        }
    }

    /** Only the last that the program had may come again, since the shard had yet to hear that it had arrived. */
    private void checkMessages(Scope scope, List<String> lines) throws InterruptedException {
        List<String[]> sent = linesOf(lines, "sent");
        int got = linesOf(lines, "got").size();
        List<Long> numbers = new ArrayList<>();
        Ref jobs = scope.getRoot("jobs");
        for (Message message; (message = scope.receive(jobs, Duration.ZERO).orElse(null)) != null; ) {
            long number = Long.parseLong(new String(message.bytes()));
            expect("a parcel", number, scope.getLong(message.ref(0), 0));
            if (number < sent.size()) expect("its id", sent.get((int) number)[2], "" + message.ref(0).id());
            if (!numbers.isEmpty() || number != got - 1) numbers.add(number);
        }
        long count = atLeast("messages", Math.max(sent.size(), got), got + numbers.size());
        expect("the channel", LongStream.range(got, count).boxed().toList(), numbers);
    }

    private static List<String[]> linesOf(List<String> lines, String kind) {
        List<String[]> found = lines.stream()
                .map(line -> line.split(" "))
                .filter(line -> line[0].equals(kind))
                .toList();
        expect("nothing was " + kind, false, found.isEmpty());
        return found;
    }

    /** One more may have been done than was confirmed. */
    private static long atLeast(String what, long confirmed, long found) {
        if (found != confirmed + 1) expect(what, confirmed, found);
        return found;
    }

    private static void expect(String what, Object expected, Object found) {
        if (Objects.equals(expected, found)) return;
        System.out.println(what + ": expected " + expected + ", but found " + found);
        System.exit(1);
    }
}
