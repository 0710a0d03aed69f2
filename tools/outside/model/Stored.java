import io.driftwood.client.collections.Index;
import io.driftwood.client.typed.Field;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Immutable;
import java.util.List;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** The records that the model's transactions store. */
@NullMarked
final class Stored {
    record Cell(long a, long b, String text, @Nullable Handle<Link> top, List<Long> tags, List<Handle<Link>> kids) {
        static final Field<Cell, Long> A = Field.of(Cell::a);
        static final Field<Cell, Long> B = Field.of(Cell::b);
        static final Field<Cell, String> TEXT = Field.of(Cell::text);
        static final Field<Cell, Handle<Link>> TOP = Field.of(Cell::top);
        static final Field<Cell, List<Long>> TAGS = Field.of(Cell::tags);
        static final Field<Cell, List<Handle<Link>>> KIDS = Field.of(Cell::kids);

        @Override
        public String toString() {
            return a + "," + b + "," + text + "," + (top != null) + tags + kids.size();
        }
    }

    record Link(long id, long value, @Nullable Handle<Link> next) {
        static final Field<Link, Long> VALUE = Field.of(Link::value);
        static final Field<Link, Handle<Link>> NEXT = Field.of(Link::next);

        @Override
        public String toString() {
            return id + ":" + value + ":" + (next != null);
        }
    }

    @Immutable
    record Item(long id, int shelf, List<String> tags) {
        static final Index<Item, Integer> BY_SHELF = Index.of("shelf", Integer.class, Item::shelf);
        static final Index<Item, String> BY_TAG =
                Index.<Item, String>ofEach("tag", String.class, Item::tags).covering();

        @Override
        public String toString() {
            return id + ":" + shelf + tags;
        }
    }

    /** What a transaction adds to its board's log. The hash is of all its answers. */
    @Immutable
    record Commit(
            long id,
            long seed,
            long hash,
            List<Long> peeked,
            @Nullable Handle<Commit> before) {
        static final Field<Commit, Handle<Commit>> BEFORE = Field.of(Commit::before);
    }

    /** The head of a log that is a chain. */
    record Head(@Nullable Handle<Commit> last) {
        static final Field<Head, Handle<Commit>> LAST = Field.of(Head::last);
    }

    record Top(List<Handle<Cell>> cells, Handle<Head> head) {}

    private Stored() {}
}
