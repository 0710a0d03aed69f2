import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Message;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Untyped objects, channels, tickets, migrations and garbage. It runs unchanged on every release, and on this build. */
final class Traffic {
    static final Duration PATIENCE = Duration.ofSeconds(90);

    interface Step {
        /** Returns what has been confirmed. */
        String run(Scope scope, long turn) throws Exception;
    }

    private final Driftwood heap;
    private final List<Integer> shards;

    Traffic(Driftwood heap) {
        this.heap = heap;
        shards = heap.nodes().stream().flatMap(node -> node.shards().stream()).sorted().toList();
    }

    Place shard(long number) {
        return Place.onShard(shards.get((int) (number % shards.size())));
    }

    void load(PrintStream out) {
        try (Scope scope = heap.scope(PATIENCE)) {
            scope.setRoot("jobs", scope.openChannel(shard(1), 1_000_000));
            scope.setRoot("nomad", scope.allocate(shard(2), Draft.of().longs(0)));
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

    /** A thread ends at its first failure, so at most one call of each has an unknown outcome. */
    void repeat(PrintStream out, String kind, Step step) {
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

    void collect() throws InterruptedException {
        long cycles = heap.operator().status().fullCycles() + 3;
        for (; heap.operator().status().fullCycles() < cycles; Thread.sleep(50)) heap.operator().collect();
    }

    void check(List<String> lines) throws InterruptedException {
        try (Scope scope = heap.scope(PATIENCE)) {
            String[] moved = linesOf(lines, "moved").getLast();
            Ref nomad = scope.getRoot("nomad");
            expect("the id of what has moved", moved[2], "" + nomad.id());
            atLeast("its count", Long.parseLong(moved[1]), scope.getLong(nomad, 0));
            scope.migrate(nomad, shard(0));
            checkMessages(scope, lines);
            for (String[] line : linesOf(lines, "ticket")) {
                Ref held = scope.redeem(HexFormat.of().parseHex(line[3]));
                expect("a ticket's object", line[1] + " " + line[2], scope.getLong(held, 0) + " " + held.id());
            }
            Set<Long> dropped = new HashSet<>();
            for (String[] line : linesOf(lines, "dropped")) dropped.add(Long.parseLong(line[1]));
            for (long id : dropped) expect("a dead ring is there", false, exists(scope, id));
            for (var made : IntStream.range(0, 5000)
                    .mapToObj(i -> scope.async().allocate(shard(i), Draft.of()))
                    .toList()) expect("an id is used again", false, dropped.contains(made.join().id()));
        }
    }

    /** A restored cluster refuses a bare id. This file must also compile on releases that have no other kind, hence the reflection. */
    private boolean exists(Scope scope, long id) {
        try {
            Object whole = Driftwood.class.getMethod("objectId", long.class).invoke(heap, id);
            return (Boolean) Scope.class.getMethod("exists", whole.getClass()).invoke(scope, whole);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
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

    static List<String[]> linesOf(List<String> lines, String kind) {
        List<String[]> found = lines.stream()
                .map(line -> line.split(" "))
                .filter(line -> line[0].equals(kind))
                .toList();
        expect("nothing was " + kind, false, found.isEmpty());
        return found;
    }

    /** One more may have been done than was confirmed. */
    static long atLeast(String what, long confirmed, long found) {
        if (found != confirmed + 1) expect(what, confirmed, found);
        return found;
    }

    static void expect(String what, Object expected, Object found) {
        if (Objects.equals(expected, found)) return;
        System.out.println(what + ": expected " + expected + ", but found " + found);
        System.exit(1);
    }
}
