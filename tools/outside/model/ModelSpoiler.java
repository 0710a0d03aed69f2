import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.NullMarked;

/** What a bug of each kind would do to a board's record. replay.py says what the judge must then find. */
@NullMarked
enum ModelSpoiler {
    LOST,
    TWICE,
    REFUSED,
    REORDERED,
    MISREAD,
    STALE;

    private static final int REVERSED = 40;

    void spoil(Map<Long, ModelLine> lines, List<Stored.Commit> log) {
        if (log.size() < 2 * REVERSED) return;
        int middle = log.size() / 2;
        Stored.Commit commit = log.get(middle);
        switch (this) {
            case LOST -> log.remove(middle);
            case TWICE -> log.add(middle, commit);
            case REFUSED -> lines.computeIfPresent(commit.id(), (_, line) -> line.with(ModelLine.Outcome.REFUSED));
            case REORDERED -> Collections.reverse(log.subList(middle, middle + REVERSED));
            case MISREAD ->
                log.set(
                        middle,
                        new Stored.Commit(commit.id(), commit.seed(), commit.hash() + 1, commit.peeked(), null));
            case STALE ->
                lines.replaceAll(
                        (_, line) -> Script.kindOf(line.seed()) == Script.Kind.WRITES ? line : line.later(1_000_000));
        }
    }
}
