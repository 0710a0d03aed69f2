import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.util.*;

/** Appends to one list with short pages, in scopes and in transactions. Each element is the id of its call. */
final class Appends {
    static final String NAME = "appended";
    static final int STAMPS = 16;

    static void create(Scope scope) {
        scope.setRoot(NAME, HeapList.create(Program.schema, Maps.Cell.class, 0, 16).ref());
    }

    private static HeapList<Maps.Cell> open() {
        return Program.insist(() -> new Call("append", "open").with("many", true).writing().run(() -> HeapList.open(Program.schema, NAME, Maps.Cell.class)));
    }

    static void start(int threads, int restMs) {
        HeapList<Maps.Cell> list = open();
        Program.start(threads, restMs, (world, raw) -> step(world, Program.schema.in(raw), list));
    }

    private static void step(World world, TypedScope scope, HeapList<Maps.Cell> list) {
        int kind = Program.dice(5);
        Call c = new Call("append", List.of("add", "last", "transact", "transact", "transact").get(kind));
        switch (kind) {
            case 0 -> c.with("appends", 1).sending().run(() -> list.add(scope, new Maps.Cell(c.id)), index -> c.with("index", index).with("element", c.id));
            case 1 -> c.with("many", true).run(() -> {
                long size = list.size(scope);
                if (size == 0) return c.with("size", size);
                Maps.Cell last = list.get(scope, size - 1);
                Call.require(last != null, "D43", "the last of " + size + " elements is null");
                return c.with("size", size).with("index", size - 1).with("element", last.version());
            });
            default -> transact(world, scope, list, c);
        }
    }

    /** It also writes a stamp, which is often on another shard, and whose versions show whether it committed. */
    private static void transact(World world, TypedScope scope, HeapList<Maps.Cell> list, Call c) {
        int stamp = Program.dice(STAMPS), count = 1 + Program.dice(3);
        c.with("appends", count).writing().run(() -> scope.transact(tx -> {
            c.attempt();
            c.reads("stamp" + stamp, tx.raw().getLong(world.stamps.get(stamp), 0)).writes("stamp" + stamp);
            tx.raw().setLong(world.stamps.get(stamp), 0, c.id);
            for (int i = 0; i < count; i++) list.append(tx, new Maps.Cell(c.id));
            return c.sending();
        }));
    }

    /** Nothing else is running. */
    static void audit(World world, Scope scope) {
        HeapList<Maps.Cell> list = open();
        World.each(STAMPS, stamp -> {
            Call c = new Call("append", "stamp");
            c.run(() -> scope.getLong(world.stamps.get(stamp), 0), version -> c.reads("stamp" + stamp, version));
        });
        World.each(1, _ -> {
            List<Long> elements = new ArrayList<>();
            Call c = new Call("append", "list").with("many", true);
            c.run(() -> {
                list.forEach(each -> elements.add(each.value().version()));
                return c.with("elements", elements);
            });
        });
    }
}
