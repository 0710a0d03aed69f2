import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.typed.Context;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.TypedScope;
import io.driftwood.client.typed.TypedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** What a script's calls work on in the cluster, for one attempt or one plain read. */
@NullMarked
final class OnHeap {
    final Context context;
    final HeapSortedMap<String, Stored.Item> sorted;
    final HeapMap<Long, Stored.Link> hashed;
    final HeapList<Stored.Item> list;

    /** A peek may show any earlier state, so the replay is told what it showed. */
    final List<Long> peeked = new ArrayList<>();

    private final Stored.Top top;

    OnHeap(Context context, HeapBoard board, Stored.Top top) {
        this.context = context;
        this.top = top;
        sorted = board.sorted;
        hashed = board.hashed;
        list = board.list;
    }

    TypedTransaction tx() {
        return (TypedTransaction) context;
    }

    Handle<Stored.Cell> cell(int number) {
        return top.cells().get(number);
    }

    <T> @Nullable T get(@Nullable Handle<T> handle) {
        if (handle == null) return null;
        return context instanceof TypedScope scope ? scope.get(handle) : tx().get(handle);
    }

    long notePeek(long seen) {
        peeked.add(seen);
        return seen;
    }
}
