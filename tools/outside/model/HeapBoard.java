import static java.util.Objects.requireNonNull;

import io.driftwood.client.Place;
import io.driftwood.client.Ref;
import io.driftwood.client.collections.HeapList;
import io.driftwood.client.collections.HeapMap;
import io.driftwood.client.collections.HeapSortedMap;
import io.driftwood.client.typed.Fetch;
import io.driftwood.client.typed.Handle;
import io.driftwood.client.typed.Schema;
import io.driftwood.client.typed.Snapshot;
import io.driftwood.client.typed.TypedScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/** A board in the cluster, as one program has opened it. */
@NullMarked
final class HeapBoard {
    private static final Schema SCHEMA = Schema.declare(Program.heap, Stored.Top.class, Stored.Item.class);
    private static final Map<Board, HeapBoard> OPENED = new ConcurrentHashMap<>();

    final Board board;
    final HeapSortedMap<String, Stored.Item> sorted;
    final HeapMap<Long, Stored.Link> hashed;
    final HeapList<Stored.Item> list;
    final HeapList<Stored.Commit> log;
    private Stored.@Nullable Top top;
    private int rejoins;

    private HeapBoard(Board board) {
        this.board = board;
        sorted = HeapSortedMap.open(
                SCHEMA,
                board.root("sorted"),
                String.class,
                Stored.Item.class,
                Stored.Item.BY_SHELF,
                Stored.Item.BY_TAG);
        hashed = HeapMap.open(SCHEMA, board.root("hashed"), Long.class, Stored.Link.class);
        list = HeapList.open(SCHEMA, board.root("list"), Stored.Item.class);
        log = HeapList.open(SCHEMA, board.root("log"), Stored.Commit.class);
    }

    static Schema schema() {
        return SCHEMA;
    }

    static HeapBoard of(Board board) {
        return OPENED.computeIfAbsent(board, HeapBoard::new);
    }

    static TypedScope patientScope() {
        return SCHEMA.in(Program.heap.scope(Duration.ofSeconds(60)));
    }

    static void create(Board board) {
        try (TypedScope scope = patientScope();
                var shortPages = HeapList.create(SCHEMA, Stored.Item.class, 0, 4)) {
            scope.raw().setRoot(board.root("list"), shortPages.ref());
            Place home = Place.near(of(board).neighbour(scope));
            List<Integer> shards = Program.heap.nodes().stream()
                    .flatMap(node -> node.shards().stream())
                    .distinct()
                    .sorted()
                    .toList();
            var empty = new Stored.Cell(0, 0, "", null, List.of(), List.of());
            List<Handle<Stored.Cell>> cells = IntStream.range(0, Board.CELL_COUNT)
                    .mapToObj(i -> board.isTogether() ? home : Place.onShard(shards.get(i % shards.size())))
                    .map(place -> scope.allocate(place, Stored.Cell.class, empty))
                    .toList();
            Handle<Stored.Head> head = scope.allocate(home, Stored.Head.class, new Stored.Head(null));
            scope.setRoot(board.root("top"), scope.allocate(Stored.Top.class, new Stored.Top(cells, head)));
        }
    }

    /** Something on the shard of the collection that the board uses, so that a commit can need just that shard. */
    private Ref neighbour(TypedScope scope) {
        if (!board.isChained()) return log.ref();
        if (board.parts().contains(Board.Part.HASHED_MAP)) {
            hashed.put(scope, 0L, new Stored.Link(0, 0, null));
            return requireNonNull(hashed.remove(scope, 0L)).ref();
        }
        if (board.parts().contains(Board.Part.SORTED_MAP)) {
            sorted.put(scope, "", new Stored.Item(0, 0, List.of()));
            return requireNonNull(sorted.remove(scope, "")).ref();
        }
        return list.ref();
    }

    /** Its scope is never closed, so its handles last until the program expires. */
    synchronized Stored.Top top() {
        int now = Program.heap.rejoins();
        if (top == null || now != rejoins) {
            TypedScope kept = SCHEMA.scope();
            top = kept.get(requireNonNull(kept.getRoot(board.root("top"), Stored.Top.class)));
            rejoins = now;
        }
        return top;
    }

    /** The oldest first. */
    List<Stored.Commit> readLog(TypedScope scope) {
        List<Stored.Commit> commits = new ArrayList<>();
        if (!board.isChained()) {
            log.forEach(entry -> commits.add(requireNonNull(entry.value())));
            return commits;
        }
        for (var at = scope.get(top().head()).last();
                at != null;
                at = commits.getLast().before()) {
            Snapshot<Stored.Commit> first = scope.read(at, Fetch.chain(Stored.Commit.BEFORE, 1000, Fetch.alone()));
            commits.add(first.value());
            first.followChain(Stored.Commit.BEFORE).forEach(each -> commits.add(each.value()));
        }
        return commits.reversed();
    }

    void remove(TypedScope scope) {
        for (String part : List.of("top", "sorted", "hashed", "list", "log"))
            scope.raw().removeRoot(board.root(part));
    }
}
