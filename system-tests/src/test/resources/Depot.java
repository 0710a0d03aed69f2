import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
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
import java.util.List;
import java.util.stream.LongStream;

/**
 * A program that runs unchanged on the release and on this build. {@code load SEEDS FILE} writes until it is killed, and notes in
 * the file all that is confirmed. {@code check SEEDS FILE} reads all of that back.
 */
public final class Depot {
    private static final Duration PATIENCE = Traffic.PATIENCE;
    private static final int ACCOUNTS = 8;
    private static final int BALANCE = 1000;
    private static final int TERMINALS = 7;

    @Immutable
    public record Shipment(long number, String terminal, String notes, Side side) {
        static final Index<Shipment, String> BY_TERMINAL = Index.of("terminal", String.class, Shipment::terminal);
        static final Index<Shipment, Side> BY_SIDE = Index.of("side", Side.class, Shipment::side);

        static Shipment of(long number) {
            return new Shipment(number, "T" + number % TERMINALS, "x".repeat((int) (number % 300)), Side.PORT);
        }
    }

    public enum Side {
        PORT,
        STARBOARD
    }

    public record Berth(String terminal, Side side) {}

    private final Driftwood heap;
    private final Schema schema;
    private final HeapMap<Long, Shipment> shipments;
    private final HeapMap<Berth, Shipment> berths;
    private final HeapList<Shipment> arrivals;
    private final Traffic traffic;

    Depot(Driftwood heap) {
        this.heap = heap;
        schema = Schema.declare(heap, Shipment.class);
        shipments = HeapMap.open(schema, "shipments", Long.class, Shipment.class, Shipment.BY_TERMINAL);
        berths = HeapMap.open(schema, "berths", Berth.class, Shipment.class, Shipment.BY_SIDE);
        arrivals = HeapList.open(schema, "arrivals", Shipment.class);
        traffic = new Traffic(heap);
    }

    public static void main(String[] arguments) throws Exception {
        Depot depot = new Depot(Driftwood.connect(arguments[1].split(",")));
        if (arguments[0].equals("load")) {
            depot.load(new PrintStream(new FileOutputStream(arguments[2]), true));
        } else {
            depot.check(Files.readAllLines(Path.of(arguments[2])));
            System.out.println("All is there.");
            System.exit(0);
        }
    }

    private void load(PrintStream out) {
        try (Scope scope = heap.scope(PATIENCE)) {
            for (int i = 0; i < ACCOUNTS; i++)
                scope.setRoot("account " + i, scope.allocate(traffic.shard(i), Draft.of(1, 1, 2, 0).setLong(0, BALANCE)));
            berths.put(schema.in(scope), new Berth("T1", Side.STARBOARD), Shipment.of(1));
        }
        traffic.repeat(out, "put", (scope, turn) -> {
            TypedScope typed = schema.in(scope);
            shipments.put(typed, turn, Shipment.of(turn));
            return turn + " " + shipments.handle(typed, turn).ref().id();
        });
        traffic.repeat(out, "listed", (scope, turn) -> "" + arrivals.add(schema.in(scope), Shipment.of(turn)));
        for (int thread = 0; thread < 4; thread++) {
            int first = 2 * thread;
            traffic.repeat(out, "transfer", (scope, turn) -> transfer(scope, first, turn));
        }
        traffic.load(out);
    }

    /** Two accounts on two shards, and a receipt on a third, to which both point. */
    private String transfer(Scope scope, int first, long turn) {
        Ref from = scope.getRoot("account " + first);
        Ref to = scope.getRoot("account " + (first + 1));
        scope.transact(tx -> {
            View payer = tx.read(from);
            Ref receipt = tx.create(traffic.shard(first + 2), Draft.of().longs(turn + 1).refs(payer.getRef(0)));
            for (Ref account : List.of(from, to)) {
                tx.setLong(account, 0, tx.read(account).getLong(0) + (account == from ? -1 : 1));
                tx.setLong(account, 1, turn + 1);
                tx.setRef(account, 0, receipt);
            }
            return null;
        });
        return first + " " + (turn + 1);
    }

    private void check(List<String> lines) throws InterruptedException {
        traffic.collect();
        checkObjects(lines);
        traffic.check(lines);
        try (Scope scope = heap.scope(PATIENCE)) {
            shipments.put(schema.in(scope), -1L, Shipment.of(3));
            Traffic.expect("a new entry", Shipment.of(3), shipments.get(schema.in(scope), -1L));
        }
    }

    void checkObjects(List<String> lines) {
        try (Scope scope = heap.scope(PATIENCE)) {
            TypedScope typed = schema.in(scope);
            List<String[]> puts = Traffic.linesOf(lines, "put");
            puts.parallelStream().forEach(line -> {
                long key = Long.parseLong(line[1]);
                Traffic.expect("an entry", Shipment.of(key), shipments.get(typed, key));
                Traffic.expect("its id", line[2], "" + shipments.handle(typed, key).ref().id());
            });
            long size = Traffic.atLeast("the map's size", puts.size(), shipments.size(typed));
            Traffic.expect(
                    "the index",
                    LongStream.range(0, size).filter(key -> key % TERMINALS == 3).boxed().toList(),
                    shipments.find(typed, Shipment.BY_TERMINAL, "T3").map(each -> each.key()).sorted().toList());
            size = Traffic.atLeast("the list's size", Traffic.linesOf(lines, "listed").size(), arrivals.size(typed));
            Traffic.expect(
                    "the list",
                    LongStream.range(0, size).mapToObj(Shipment::of).toList(),
                    arrivals.stream(typed).map(each -> each.value()).toList());
            Traffic.expect(
                    "the berths",
                    List.of(new Berth("T1", Side.STARBOARD)),
                    berths.find(typed, Shipment.BY_SIDE, Side.PORT).map(each -> each.key()).toList());
            Traffic.expect("a berth", Shipment.of(1), berths.get(typed, new Berth("T1", Side.STARBOARD)));
            for (int first = 0; first < ACCOUNTS; first += 2) checkAccounts(scope, first, lines);
        }
    }

    private void checkAccounts(Scope scope, int first, List<String> lines) {
        View from = scope.read(scope.getRoot("account " + first));
        View to = scope.read(scope.getRoot("account " + (first + 1)));
        long confirmed = Traffic.linesOf(lines, "transfer").stream()
                .filter(line -> line[1].equals("" + first))
                .count();
        long done = Traffic.atLeast("transfers", confirmed, from.getLong(1));
        Traffic.expect(
                "both halves of a transfer",
                List.of(BALANCE - done, BALANCE + done, done, from.getId(0)),
                List.of(from.getLong(0), to.getLong(0), to.getLong(1), to.getId(0)));
        for (Ref receipt = from.getRef(0); done > 0; done--) {
            View read = scope.read(receipt);
            Traffic.expect("a receipt", done, read.getLong(0));
            receipt = read.getRef(0);
        }
    }
}
