import io.driftwood.client.PartlyDoneException;
import io.driftwood.client.Scope;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.collections.Index;
import io.driftwood.client.collections.Range;
import io.driftwood.client.typed.Immutable;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.TypedScope;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * Maps in which each thread is the only writer of its own keys. So it knows what every get, scan and search must show of those, while
 * others split and merge the same leaves, an index comes and goes, and the maps are spread.
 */
@NullMarked
final class OwnedMaps {
    @Immutable
    record Parcel(long id, String owner, int shelf, List<String> tags, byte[] filler) {
        static final Index<Parcel, Integer> BY_SHELF = Index.of("shelf", Integer.class, Parcel::shelf);
        static final Index<Parcel, String> BY_TAG =
                Index.<Parcel, String>ofEach("tag", String.class, Parcel::tags).covering();
        static final Index<Parcel, String> BY_OWNER = Index.of("owner", String.class, Parcel::owner);
    }

    private static final int THREADS = 6;
    private static final List<String> ROOTS = List.of("owners-sorted", "owners-hashed", "owners-bare");
    private static final int HASHED = 1;
    private static final int BARE = 2;

    private final Schema schema = Schema.declare(Program.heap, Parcel.class);
    private final List<HeapMap<String, Parcel>> maps =
            List.of(open(0, Parcel.BY_SHELF, Parcel.BY_TAG), open(HASHED, Parcel.BY_SHELF, Parcel.BY_TAG), open(BARE));

    @SafeVarargs
    private HeapMap<String, Parcel> open(int number, Index<Parcel, ?>... indexes) {
        return number == HASHED
                ? HeapMap.open(schema, ROOTS.get(number), String.class, Parcel.class, indexes)
                : HeapSortedMap.open(schema, ROOTS.get(number), String.class, Parcel.class, indexes);
    }

    static Call call(String op) {
        return new Call("owner", op).with("many", true).with("for", "D4 D41 G22");
    }

    static void create() {
        new OwnedMaps().maps.forEach(HeapMap::close);
    }

    static void remove() {
        try (Scope scope = Program.heap.scope()) {
            ROOTS.forEach(scope::removeRoot);
        }
    }

    /** @param forgets whether the owners forget some confirmed writes, which they must then report as wrong answers */
    void start(int life, boolean disturbs, boolean forgets) {
        for (int thread = 0; thread < THREADS; thread++) {
            int number = thread % maps.size();
            var owner = new Owner(maps.get(number), number != BARE, new OwnedKeys(life + "." + thread, forgets));
            Program.start(1, 6, (_, scope) -> owner.step(schema.in(scope)));
        }
        if (disturbs) Program.start(1, 5000, (_, scope) -> disturb(schema.in(scope), Program.dice(maps.size())));
    }

    private void disturb(TypedScope scope, int number) {
        int how = Program.dice(3);
        call("disturb").writing().allowing(PartlyDoneException.class).run(() -> {
            if (how == 0) return maps.get(number).spread((_, same) -> same, _ -> {});
            if (how == 1) return maps.get(number).dropIndex("owner");
            try (var indexed = open(number, Parcel.BY_OWNER)) {
                return indexed.find(scope, Parcel.BY_OWNER, Range.all()).count();
            }
        });
    }
}
