package io.driftwood.shard;

import io.driftwood.shard.access.RootHistory;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.RootsStatus.Change;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A leader's lines about who has removed or replaced a root. A program may do that all day, so repeats are left out. */
final class RootChangeLogger {
    private static final long PERIOD_MS = 60_000;
    private static final int MAX_LINES_PER_PERIOD = 256;

    /** The leader before may have died with the changes of its last moments committed, and not yet logged. */
    private static final long HANDOVER_MS = 2_000;

    private record Subject(String name, int program, String verb) {}

    private final RootHistory history;
    private final Consumer<String> log;
    private final long fromMs;
    private final Set<Subject> logged = new HashSet<>();
    private long periodEndMs;
    private long seen;

    /** @param clockMs the shard's, as the term begins */
    RootChangeLogger(RootHistory history, long clockMs, Consumer<String> log) {
        this.history = history;
        this.log = log;
        this.fromMs = clockMs - HANDOVER_MS;
        logNewChanges();
    }

    void logNewChanges() {
        if (seen == history.count()) return;
        for (Change change : history.after(seen)) if (change.atMs() >= fromMs) log(change);
        seen = history.count();
    }

    private void log(Change change) {
        if (change.atMs() >= periodEndMs) {
            periodEndMs = change.atMs() + PERIOD_MS;
            logged.clear();
        }
        if (logged.size() == MAX_LINES_PER_PERIOD) return;
        if (!logged.add(new Subject(change.name(), change.program(), change.verb()))) return;
        log.accept("Program " + change.program() + " has " + change.verb() + " the root " + quoted(change.name())
                + ", which pointed to " + Refs.format(change.former()));
        if (logged.size() == MAX_LINES_PER_PERIOD)
            log.accept("No more changes of roots are logged in this minute. `driftwood roots` lists the latest");
    }

    void log(RootCommand command) {
        String target = command.target() == Refs.NULL ? "every former target" : Refs.format(command.target());
        String what = switch (command.kind()) {
            case LIST -> "listed";
            case PROTECT ->
                command.number() == 0 ? "stopped protecting" : "protected, for " + command.number() + " ms,";
            case ISSUE_TICKET -> "asked to put back " + target + " under";
            case DISCARD, DISCARD_UNTIL -> "discarded " + target + " of";
        };
        log.accept("An operator has " + what + " the root " + quoted(command.name()));
    }

    private static String quoted(String name) {
        return "'" + name.replaceAll("\\p{Cc}", "?") + "'";
    }
}
