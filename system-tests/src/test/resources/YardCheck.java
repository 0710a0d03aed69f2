import io.driftwood.client.Driftwood;
import io.driftwood.client.View;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** {@code check SEEDS FILE} reads back, with this build, all that {@code YardLoad} was confirmed. */
public final class YardCheck {
    private record Opened(Schema schema, HeapMap<String, Yard.Crate> crates, HeapList<Yard.Tank> tanks) {}

    public static void main(String[] arguments) throws Exception {
        String[] seeds = arguments[1].split(",");
        List<String> lines = Files.readAllLines(Path.of(arguments[2]));
        Driftwood heap = Driftwood.connect(seeds);
        Traffic traffic = new Traffic(heap);
        traffic.collect();

        // One program ends once it has begun to migrate the map. Then three open it at once, and each removes a key.
        Driftwood quitter = Driftwood.connect(seeds);
        CompletableFuture<Opened> cutShort = open(quitter);
        try (var scope = heap.scope(Traffic.PATIENCE)) {
            while (!cutShort.isDone() && scope.read(scope.getRoot("crates")).refCount() == 1) Thread.sleep(20);
        }
        quitter.close();
        List<CompletableFuture<Opened>> programs = new ArrayList<>();
        for (int i = 0; i < 3; i++) programs.add(open(Driftwood.connect(seeds)).thenApply(YardCheck::removeOne));
        programs.forEach(CompletableFuture::join);
        traffic.collect();
        for (var program : programs) checkCrates(program.join(), Traffic.linesOf(lines, "put"));
        checkOthers(programs.getFirst().join(), Traffic.linesOf(lines, "listed").size());
        checkWideObjects(heap);
        checkBlankIsAnEmptyObject(heap);
        traffic.check(lines);
        System.out.println("All is there.");
        System.exit(0);
    }

    private static CompletableFuture<Opened> open(Driftwood heap) {
        Schema schema = Schema.declare(heap, Yard.Cargo.class);
        return CompletableFuture.supplyAsync(
                () -> new Opened(
                        schema,
                        HeapMap.open(schema, "crates", String.class, Yard.Crate.class),
                        HeapList.open(schema, "tanks", Yard.Tank.class)),
                task -> Thread.ofPlatform().daemon().start(task));
    }

    private static TypedScope scopeOf(Opened opened) {
        return opened.schema.in(opened.schema.heap().scope(Traffic.PATIENCE));
    }

    private static Opened removeOne(Opened opened) {
        try (TypedScope scope = scopeOf(opened)) {
            opened.crates.remove(scope, Yard.key(3));
        }
        return opened;
    }

    private static void checkCrates(Opened opened, List<String[]> puts) {
        try (TypedScope scope = scopeOf(opened)) {
            long present = puts.parallelStream()
                    .filter(line -> checkCrate(scope, opened.crates, Long.parseLong(line[1]), line[2]))
                    .count();
            Traffic.atLeast("the map's size", present, opened.crates.size(scope));
        }
    }

    private static boolean checkCrate(TypedScope scope, HeapMap<String, Yard.Crate> crates, long number, String id) {
        var handle = crates.handle(scope, Yard.key(number));
        boolean isThere = !Yard.isRemoved(number) && number != 3;
        Traffic.expect("crate " + number, isThere ? id : null, handle == null ? null : "" + handle.ref().id());
        if (!isThere) return false;
        Yard.Crate crate = scope.get(handle);
        Traffic.expect("its fields", fieldsOf(Yard.Crate.of(number, null, null)), fieldsOf(crate));
        Traffic.expect("its neighbour", new Yard.Tank(number), scope.get(crate.beside()));
        return true;
    }

    private static List<Object> fieldsOf(Yard.Crate crate) {
        String seal = Arrays.toString(crate.seal());
        return List.of(crate.number(), crate.notes(), crate.weight(), crate.isCold(), seal, crate.price());
    }

    private static void checkOthers(Opened opened, int listed) {
        Schema schema = opened.schema;
        try (TypedScope scope = scopeOf(opened)) {
            checkList(scope, opened.tanks, Traffic.atLeast("the list's size", listed, opened.tanks.size(scope)), 1);
            checkList(scope, HeapList.open(schema, "empty list", Yard.Tank.class), 0, 1);
            var inARecord = HeapList.open(schema, opened.crates.get(scope, "").list(), Yard.Tank.class);
            checkList(scope, inARecord, Yard.SPARSE_SIZE, Yard.SPARSE_STEP);

            var empty = HeapMap.open(schema, scope.raw().getRoot("empty map"), String.class, Yard.Tank.class);
            for (int i = 0; i < 100; i++) empty.put(scope, "new " + i, new Yard.Tank(i));
            Traffic.expect("a map that was empty", 100L, empty.size(scope));
            Traffic.expect("a new entry", new Yard.Tank(7), empty.get(scope, "new 7"));
        }
    }

    private static void checkBlankIsAnEmptyObject(Driftwood heap) {
        try (var scope = heap.scope(Traffic.PATIENCE)) {
            View blank = scope.read(scope.getRef(scope.getRoot("unfilled"), 0));
            Traffic.expect("a blank's type", 0, blank.type());
            Traffic.expect("its fields", 0, blank.refCount() + blank.longCount() + blank.bytesCount());
        }
    }

    private static void checkWideObjects(Driftwood heap) {
        try (var scope = heap.scope(Traffic.PATIENCE)) {
            View wide = scope.read(scope.getRoot("wide"));
            View widest = scope.read(scope.getRoot("widest"));
            Traffic.expect("a wide object's reference", scope.getRoot("tanks").id(), wide.getId(0));
            Traffic.expect("its bytes", "[7]", Arrays.toString(wide.getBytes(0)));
            for (View view : List.of(wide, widest)) {
                int count = view == wide ? Yard.MANY_LONGS : Yard.MOST_LONGS;
                long[] longs = IntStream.range(0, view.longCount()).mapToLong(view::getLong).toArray();
                Traffic.expect("the first long that differs", -1, Arrays.mismatch(Yard.longs(count), longs));
                scope.setLong(view.ref(), count - 1, -5);
                Traffic.expect("its last long", -5L, scope.getLong(view.ref(), count - 1));
            }
        }
    }

    private static void checkList(TypedScope scope, HeapList<Yard.Tank> list, long size, int step) {
        Traffic.expect(
                "a list",
                LongStream.iterate(0, index -> index < size, index -> index + step)
                        .mapToObj(index -> index + " " + index)
                        .toList(),
                list.stream(scope).map(each -> each.key() + " " + each.value().litres()).toList());
        for (long index = size; index < size + 10; index++) {
            Traffic.expect("a new index", index, list.add(scope, new Yard.Tank(-index)));
            Traffic.expect("a new element", new Yard.Tank(-index), list.get(scope, index));
        }
    }
}
