import java.util.List;
import org.jspecify.annotations.NullMarked;

/** What a program has noted of one script. A writer is noted before it begins too, in case its program is killed. */
@NullMarked
record ModelLine(
        long id, int board, long seed, Outcome outcome, long start, long end, List<Long> peeked, List<String> answers) {
    enum Outcome {
        DONE,
        IN_DOUBT,
        REFUSED,
        THROWN,
        OUT_OF_BOUNDS,
        NOT_AS_EXPECTED
    }

    boolean mustBeInTheLog() {
        return outcome == Outcome.DONE && Script.kindOf(seed) == Script.Kind.WRITES;
    }

    /** The same, as if it had run so many microseconds later. */
    ModelLine later(long micros) {
        return new ModelLine(id, board, seed, outcome, start + micros, end + micros, peeked, answers);
    }

    ModelLine with(Outcome other) {
        return new ModelLine(id, board, seed, other, start, end, peeked, answers);
    }
}
