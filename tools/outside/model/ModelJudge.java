import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.NullMarked;

/**
 * Judges one board's record, with no cluster. Each commit must have had the answers that it gets in its place in the log. Any other
 * script, whether it only read or failed, must fit some state between its start and its end.
 */
@NullMarked
final class ModelJudge {
    private static final int MAX_REPLAYS_SHOWN = 5;

    private final Board board;
    private final Map<Long, ModelLine> lines;
    private final List<Stored.Commit> log;
    private final PlainBoard model = new PlainBoard();

    /** Those that are not in the log, have begun, and fit no state so far. Each has some of what it would have been told. */
    private final Map<ModelLine, Set<String>> unplaced = new LinkedHashMap<>();

    private ModelJudge(Board board, Map<Long, ModelLine> lines, List<Stored.Commit> log) {
        this.board = board;
        this.lines = lines;
        this.log = log;
    }

    /** DIRECTORY [SPOILER]. It prints the rows that replay.py reads. */
    public static void main(String[] arguments) throws IOException {
        ModelFiles files = new ModelFiles(Path.of(arguments[0]));
        Map<Long, ModelLine> all = files.readLines();
        for (Board board : Board.ALL) {
            Map<Long, ModelLine> lines = new HashMap<>(all);
            lines.values().removeIf(line -> line.board() != board.number());
            List<Stored.Commit> log = new ArrayList<>(files.readLog(board));
            if (arguments.length > 1) ModelSpoiler.valueOf(arguments[1]).spoil(lines, log);
            new ModelJudge(board, lines, log).judge();
        }
    }

    private void judge() {
        Set<Long> logged = new TreeSet<>();
        for (Stored.Commit commit : log)
            if (!logged.add(commit.id())) broke("G9", "a transaction took effect twice", lineOf(commit), "");
        Deque<ModelLine> others = new ArrayDeque<>();
        for (ModelLine line : lines.values().stream()
                .sorted(Comparator.comparingLong(ModelLine::start))
                .toList()) {
            if (line.outcome() == ModelLine.Outcome.IN_DOUBT) continue;
            if (line.mustBeInTheLog()) {
                if (!logged.contains(line.id())) broke("B1 G1", "a confirmed transaction is lost", line, "");
            } else if (logged.contains(line.id())) broke("G9 G17", "a transaction that failed took effect", line, "");
            else if (line.outcome() != ModelLine.Outcome.REFUSED) others.add(line);
        }
        System.out.println(ModelFiles.row("checked", log.size() + others.size()));
        replay(others);
    }

    /** The state after so many commits can hold from the latest start among those to the earliest end among the rest. */
    private void replay(Deque<ModelLine> others) {
        long[] until = new long[log.size() + 1];
        until[log.size()] = Long.MAX_VALUE;
        for (int i = log.size() - 1; i >= 0; i--) {
            ModelLine line = lineOf(log.get(i));
            until[i] = Math.min(until[i + 1], line.mustBeInTheLog() ? line.end() : Long.MAX_VALUE);
        }
        for (int i = 0; i <= log.size(); i++) {
            while (!others.isEmpty() && others.element().start() <= until[i])
                unplaced.put(others.remove(), new LinkedHashSet<>());
            unplaced.entrySet().removeIf(each -> fits(each.getKey(), each.getValue()));
            if (i == log.size()) break;
            ModelLine next = lineOf(log.get(i));
            if (next.start() > until[i + 1])
                broke("G17", "a transaction precedes one that ended before it began", next, "");
            giveUpOnThoseEndedBefore(next.start());
            // From here on the model and the heap would differ anyway.
            if (!commit(log.get(i))) return;
        }
        giveUpOnThoseEndedBefore(Long.MAX_VALUE);
    }

    private boolean commit(Stored.Commit commit) {
        Script script = new Script(board, commit.seed());
        script.replay(model, commit.peeked());
        if (script.hash() == commit.hash() && model.failures.isEmpty()) return true;
        broke(
                "G17 G22",
                "a commit's answers are not those of its place in the order",
                lineOf(commit),
                model.failures + " " + script.answers);
        return false;
    }

    private boolean fits(ModelLine line, Set<String> tried) {
        Script script = new Script(board, line.seed());
        script.replay(model, line.peeked());
        model.rollBack();
        if (tried.size() < MAX_REPLAYS_SHOWN) tried.add(model.failures + " " + script.answers);
        if (line.outcome() == ModelLine.Outcome.DONE) return script.answers.equals(line.answers());
        // A body may be stopped at the call that fails.
        return model.failures.contains(line.outcome())
                && Collections.indexOfSubList(script.answers, line.answers()) == 0;
    }

    private void giveUpOnThoseEndedBefore(long instant) {
        unplaced.forEach((line, tried) -> {
            if (line.end() < instant)
                broke("G2 G17 G21 G22", "an answer fits no state of its time", line, String.join(" or ", tried));
        });
        unplaced.keySet().removeIf(line -> line.end() < instant);
    }

    private ModelLine lineOf(Stored.Commit commit) {
        return requireNonNull(lines.get(commit.id()), "the log has a commit that no program began");
    }

    private static void broke(String promises, String what, ModelLine line, String inTheModel) {
        System.out.println(ModelFiles.row("broken", promises, what, line.start(), line, inTheModel));
    }
}
