import io.driftwood.client.Draft;
import io.driftwood.client.Driftwood;
import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.io.FileOutputStream;
import java.io.PrintStream;

/**
 * {@code load SEEDS FILE}, on the release of disk format 2, whose typed objects and collections had other calls. It writes until it is
 * killed, and notes in the file all that is confirmed.
 */
public final class YardLoad {
    public static void main(String[] arguments) throws Exception {
        Driftwood heap = Driftwood.connect(arguments[1].split(","));
        Traffic traffic = new Traffic(heap);
        PrintStream out = new PrintStream(new FileOutputStream(arguments[2]), true);
        Schema schema = Schema.declare(heap, Yard.Cargo.class);
        HeapMap<Yard.Crate> crates = HeapMap.create(heap, Yard.Crate.class);
        HeapList<Yard.Tank> tanks = HeapList.create(heap, Yard.Tank.class, 0, 8);
        HeapList<Yard.Tank> sparse = HeapList.create(heap, Yard.Tank.class, Yard.SPARSE_SIZE, 4);
        try (Scope scope = heap.scope(Traffic.PATIENCE)) {
            scope.setRoot("crates", crates.ref());
            scope.setRoot("tanks", tanks.ref());
            Ref blank = scope.reserve(Place.onShard(1)).get(0);
            scope.setRoot("unfilled", scope.allocate(Place.onShard(1), Draft.of(1).refs(blank)));
            scope.setRoot("empty map", HeapMap.create(heap, Yard.Tank.class).ref());
            scope.setRoot("empty list", HeapList.create(heap, Yard.Tank.class).ref());
            scope.migrate(crates.ref(), traffic.shard(crates.ref().homeShard()));
            for (int index = 0; index < Yard.SPARSE_SIZE; index += Yard.SPARSE_STEP)
                sparse.set(index, tank(schema.in(scope), index));
            scope.setRoot("widest", scope.allocate(Draft.of(1).longs(Yard.longs(Yard.MOST_LONGS))));
            Draft wide = Draft.of(2).refs(tanks.ref()).longs(Yard.longs(Yard.MANY_LONGS));
            scope.setRoot("wide", scope.allocate(wide.bytes(new byte[] {7})));
        }
        traffic.load(out);
        traffic.repeat(out, "put", (scope, turn) -> {
            TypedScope typed = schema.in(scope);
            Handle<Yard.Cargo> beside = Handle.of(Yard.Cargo.class, tank(typed, turn).ref());
            Handle<Yard.Crate> crate = typed.allocate(Yard.Crate.class, Yard.Crate.of(turn, beside, sparse.ref()));
            crates.put(typed, Yard.key(turn), crate);
            if (Yard.isRemoved(turn)) crates.remove(typed, Yard.key(turn));
            if (turn == 100) forceACheckpoint(scope, traffic.shard(1));
            return turn + " " + crate.ref().id();
        });
        traffic.repeat(out, "listed", (scope, turn) -> "" + tanks.add(tank(schema.in(scope), turn)));
    }

    private static Handle<Yard.Tank> tank(TypedScope scope, long litres) {
        return scope.allocate(Yard.Tank.class, new Yard.Tank(litres));
    }

    /** So that one shard is read from a checkpoint and the log after it, and the others from their logs alone. */
    private static void forceACheckpoint(Scope scope, Place shard) {
        Ref ballast = scope.allocate(shard, Draft.of(1, 0, 0, 1));
        for (int mebibytes = 0; mebibytes < 40; mebibytes++) scope.setBytes(ballast, 0, new byte[1 << 20]);
    }
}
