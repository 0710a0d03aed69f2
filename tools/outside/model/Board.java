import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * Some objects and collections that transactions share, with a log of their own. Each board takes the commit down another path.
 *
 * @param isChained whether the log is a chain, whose head every writer changes, and not a list, to which they append
 * @param isTogether whether the cells are on one shard
 * @param keys how many each map may have
 */
@NullMarked
record Board(int number, boolean isChained, boolean isTogether, List<Part> parts, int keys) {
    enum Part {
        CELLS,
        SORTED_MAP,
        HASHED_MAP,
        LIST
    }

    static final int CELL_COUNT = 4;

    static final List<Board> ALL = List.of(
            new Board(0, true, true, List.of(Part.CELLS), 1),
            new Board(1, true, true, List.of(Part.CELLS, Part.HASHED_MAP), 12),
            new Board(2, false, false, List.of(Part.values()), 150),
            new Board(3, false, false, List.of(Part.SORTED_MAP), 700),
            new Board(4, false, true, List.of(Part.CELLS), 1),
            new Board(5, true, true, List.of(Part.SORTED_MAP), 10),
            new Board(6, false, false, List.of(Part.HASHED_MAP), 400),
            new Board(7, true, true, List.of(Part.LIST, Part.CELLS), 8),
            new Board(8, false, true, List.of(Part.SORTED_MAP, Part.HASHED_MAP), 6));

    /** Its maps have one leaf each. */
    boolean isSmall() {
        return keys < 20;
    }

    String root(String part) {
        return "model-" + part + number;
    }
}
