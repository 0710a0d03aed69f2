import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.NullMarked;

/** One run of the calls that a seed stands for. What it writes depends on what it has read, so a wrong answer spreads. */
@NullMarked
final class Script {
    enum Kind {
        PLAIN_READ,
        READS,
        WRITES
    }

    private static final int LONGEST_ANSWER = 150;

    final Board board;
    final List<String> answers = new ArrayList<>();
    private final long seed;
    private final SplittableRandom dice;
    private long hash;
    private int made;

    Script(Board board, long seed) {
        this.board = board;
        this.seed = seed;
        dice = new SplittableRandom(seed);
        hash = seed;
    }

    /** The last two bits are the kind, and the next says whether maps grow, which they do every other 12 s. */
    static long newSeed(Kind kind) {
        long luck = ((long) Program.dice(1 << 30) << 30) | Program.dice(1 << 30);
        return (luck << 3) | ((Call.now() / 12_000_000 % 2) << 2) | kind.ordinal();
    }

    static Kind kindOf(long seed) {
        return Kind.values()[(int) (seed & 3)];
    }

    boolean growsMaps() {
        return (seed & 4) != 0;
    }

    /** Returns false if the body is then to throw. */
    boolean run(OnHeap heap) {
        return run(op -> String.valueOf(op.onHeap().answer(heap)));
    }

    void replay(PlainBoard model, List<Long> peeked) {
        model.begin(peeked);
        if (!run(op -> String.valueOf(op.onModel().answer(model)))) model.failures.add(ModelLine.Outcome.THROWN);
    }

    private boolean run(Function<Op, String> side) {
        Kind kind = kindOf(seed);
        int calls = kind == Kind.PLAIN_READ ? 1 : 1 + below(below(3) == 0 ? 14 : 4);
        for (int i = 0; i < calls; i++) {
            Ops ops = switch (board.parts().get(below(board.parts().size()))) {
                case CELLS -> new CellOps(this);
                case SORTED_MAP -> new SortedOps(this);
                case HASHED_MAP -> new HashedOps(this);
                case LIST -> new ListOps(this);
            };
            Op op = kind == Kind.PLAIN_READ
                    ? ops.plainRead()
                    : kind == Kind.WRITES && dice.nextBoolean() ? ops.write() : ops.read();
            String answer = side.apply(op);
            hash = new SplittableRandom(hash + answer.hashCode()).nextLong();
            if (answer.length() > LONGEST_ANSWER)
                answer = answer.substring(0, LONGEST_ANSWER) + "#" + answer.hashCode();
            answers.add(op.name() + "=" + answer);
        }
        return kind != Kind.WRITES || below(25) != 0;
    }

    long hash() {
        return hash;
    }

    int below(int bound) {
        return dice.nextInt(bound);
    }

    Op oneOf(Op... ops) {
        return ops[below(ops.length)];
    }

    /** A small number that follows from the answers so far. */
    long derived() {
        return Math.floorMod(hash, 5);
    }

    long newId() {
        made++;
        return (seed * 1009 + made) & 0xff_ffff_ffffL;
    }

    int shelf() {
        return below(board.isSmall() ? 3 : 40);
    }

    String tag() {
        return "t" + below(board.isSmall() ? 3 : 60);
    }

    Stored.Item newItem() {
        return new Stored.Item(
                newId(), shelf(), Stream.generate(this::tag).limit(below(4)).toList());
    }
}
