import io.driftwood.client.*;
import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;

/** Writes to named collections, which another program deletes by their roots. A write that begins after that may not be confirmed, since nobody could find it. */
final class Doomed {
    private static final int MAP = 0, SORTED = 1, LIST = 2, KINDS = 3;

    private final int kind;
    private HeapMap<Long, Maps.Cell> map;
    private HeapList<Maps.Cell> list;

    private Doomed(int kind) {
        this.kind = kind;
    }

    /** For each kind, one writer that is busy and one that rests. */
    static void startWriting() {
        for (int i = 0; i < 2 * KINDS; i++) Program.start(1, i < KINDS ? 40 : 2500, new Doomed(i % KINDS)::write);
    }

    static void startRemoving() {
        for (int i = 0; i < KINDS; i++) {
            String name = "doomed" + i;
            Program.start(1, 5000, (_, scope) -> remove(scope, name));
        }
    }

    private void write(World world, Scope raw) throws Exception {
        if (map == null && list == null) new Call("doomed", "open").with("many", true).writing().allowing(ClosedException.class).run(this::open);
        TypedScope scope = Program.schema.in(raw);
        boolean inTransaction = Program.dice(3) == 0;
        Call c = new Call("doomed", inTransaction ? "transact" : "write").with("many", true).writing().allowing(ClosedException.class);
        try {
            c.run(() -> {
                c.with("into", id());
                return inTransaction ? scope.transact(tx -> store(tx, c.id)) : store(scope, c.id);
            }, _ -> c.with("into", id()));
        } catch (Call.Failed failed) {
            if (failed.outcome.equals("declined")) forget();
            throw failed;
        }
    }

    private Object open() {
        String name = "doomed" + kind;
        return switch (kind) {
            case MAP -> map = HeapMap.open(Program.schema, name, Long.class, Maps.Cell.class);
            case SORTED -> map = HeapSortedMap.open(Program.schema, name, Long.class, Maps.Cell.class);
            default -> list = HeapList.open(Program.schema, name, Maps.Cell.class);
        };
    }

    private long id() {
        return (kind == LIST ? list.ref() : map.ref()).id();
    }

    private Object store(Context context, long version) {
        return kind == LIST ? list.add(context, new Maps.Cell(version)) : map.put(context, version % 200, new Maps.Cell(version));
    }

    private void forget() throws Exception {
        (kind == LIST ? list : map).close();
        map = null;
        list = null;
    }

    /** Nobody else removes one, so the root that it has found is the one that it removes. */
    private static void remove(Scope scope, String name) {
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
    }
}
