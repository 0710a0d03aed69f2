import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.util.*;

/**
 * Calls on named collections, which another program deletes by their roots. One that begins after that must fail, since nobody could find its write.
 * The remover then reads the old collection, which must have every write that is ever confirmed.
 */
final class Doomed {
    private static final int MAP = 0, SORTED = 1, LIST = 2, KINDS = 3;

    private final String name;
    private final int kind;
    private HeapMap<Long, Maps.Cell> map;
    private HeapList<Maps.Cell> list;

    private Doomed(String prefix, int kind) {
        name = prefix + kind;
        this.kind = kind;
    }

    /** For each kind, one writer that is busy and one that rests. */
    static void startWriting(String prefix, int restMs) {
        for (int i = 0; i < 2 * KINDS; i++) Program.start(1, i < KINDS ? restMs : 2500, new Doomed(prefix, i % KINDS)::use);
    }

    static void startRemoving(String prefix, int restMs) {
        for (int i = 0; i < KINDS; i++) Program.start(1, restMs, new Doomed(prefix, i)::remove);
    }

    private void use(World world, Scope raw) throws Exception {
        if (map == null && list == null) new Call("doomed", "open").with("many", true).writing().allowing(ClosedException.class).run(this::open);
        TypedScope scope = Program.schema.in(raw);
        String op = Program.anyOf(List.of("transact", "write", "write", "read"));
        Call c = new Call("doomed", op).with("many", true).allowing(ClosedException.class);
        // Nothing overwrites a list's element, or a key that is the call's own id.
        long key = Program.dice(2) == 0 ? c.id : c.id % 200;
        if (!op.equals("read")) c.writing().with("lasting", kind == LIST || key == c.id);
        try {
            c.run(() -> {
                c.with("into", id());
                return switch (op) {
                    case "transact" -> scope.transact(tx -> store(tx, key, c.id));
                    case "write" -> store(scope, key, c.id);
                    default -> kind == LIST ? (Object) list.size(scope) : map.get(scope, key);
                };
            }, _ -> c.with("into", id()));
        } catch (Call.Failed failed) {
            if (failed.outcome.equals("declined")) forget();
            throw failed;
        }
    }

    private Object open() {
        return switch (kind) {
            case MAP -> map = HeapMap.open(Program.schema, name, Long.class, Maps.Cell.class);
            case SORTED -> map = HeapSortedMap.open(Program.schema, name, Long.class, Maps.Cell.class);
            default -> list = HeapList.open(Program.schema, name, Maps.Cell.class);
        };
    }

    private long id() {
        return (kind == LIST ? list.ref() : map.ref()).id();
    }

    private Object store(Context context, long key, long version) {
        Maps.Cell cell = new Maps.Cell(version);
        int way = Program.dice(4);
        if (way < 2) return kind == LIST ? list.add(context, cell) : map.put(context, key, cell);
        if (kind == LIST) list.append(context, cell);
        else if (way == 2) map.putAll(context, Map.of(key, cell));
        else Program.heap.await(map.putAsync(context, key, cell));
        return null;
    }

    private void forget() throws Exception {
        (kind == LIST ? list : map).close();
        map = null;
        list = null;
    }

    /** Nobody else removes one, so the root that it has found is the one that it removes. */
    private void remove(World world, Scope scope) {
        Ref found = new Call("doomed", "find").run(() -> scope.getRoot(name));
        if (found == null) return;
        boolean inTransaction = Program.dice(2) == 0;
        new Call("doomed", "remove").with("removed", found.id()).sending().run(() -> {
            if (!inTransaction) scope.removeRoot(name);
            else scope.transact(tx -> {
                tx.replaceRoot(name, null);
                return null;
            });
            return null;
        });
        Call c = new Call("doomed", "remains").with("of", found.id()).with("many", true);
        c.run(() -> versionsIn(found), left -> c.with("left", left));
    }

    private List<Long> versionsIn(Ref collection) {
        List<Long> versions = new ArrayList<>();
        if (kind == LIST) {
            try (var old = HeapList.open(Program.schema, collection, Maps.Cell.class)) {
                old.forEach(each -> versions.add(each.value().version()));
            }
        } else {
            try (var old = kind == MAP ? HeapMap.open(Program.schema, collection, Long.class, Maps.Cell.class) : HeapSortedMap.open(Program.schema, collection, Long.class, Maps.Cell.class)) {
                old.forEach(each -> versions.add(each.value().version()));
            }
        }
        return versions;
    }
}
