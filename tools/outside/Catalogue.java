import io.driftwood.client.collections.*;
import io.driftwood.client.typed.*;
import java.util.List;

/** The indexed map that data.py fills and reads with the commands alone. */
final class Catalogue {
    @Immutable
    record Article(long version, int shelf, String name, double weight, List<String> labels) {
        static final Index<Article, Integer> BY_SHELF = Index.of("shelf", Integer.class, Article::shelf);
    }

    static void create() {
        Schema schema = Schema.declare(Program.heap, Article.class);
        HeapMap.open(schema, "catalogue", Long.class, Article.class, Article.BY_SHELF).close();
    }
}
