package io.driftwood.admin;

import io.driftwood.client.Driftwood;
import io.driftwood.client.Operator;
import io.driftwood.client.Ref;
import io.driftwood.client.Scope;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RootCommand;
import io.driftwood.wire.RootsStatus;
import io.driftwood.wire.RootsStatus.Change;
import io.driftwood.wire.RootsStatus.Kept;
import io.driftwood.wire.RootsStatus.Protection;
import io.driftwood.wire.TicketLayout;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** An operator's side of protecting roots. Each method returns what to tell the operator. */
public final class ProtectedRoots {
    private final Operator operator;
    private final Driftwood heap;

    public ProtectedRoots(Operator operator, Driftwood heap) {
        this.operator = operator;
        this.heap = heap;
    }

    public String protect(String name, Duration time) throws InterruptedException {
        if (time.toMillis() <= 0) throw new CommandException("give a time that is longer than 0, such as 24h");
        ask(RootCommand.protect(name, time.toMillis()));
        return "If '" + name + "' is removed or replaced, its target will be kept for " + Units.time(time.toMillis())
                + ".";
    }

    public String unprotect(String name) throws InterruptedException {
        if (!isProtected(ask(RootCommand.LIST), name)) throw new CommandException("'" + name + "' is not protected");
        ask(RootCommand.protect(name, 0));
        return "'" + name + "' is no longer protected. What is kept already stays for its time.";
    }

    /** @param target null for all */
    public String discard(String name, long target) throws InterruptedException {
        List<Change> changes = changesOf(ask(RootCommand.LIST), name, target);
        long latestMs = changes.stream().mapToLong(Change::atMs).max().orElseThrow();
        ask(RootCommand.discardUntil(name, target, latestMs));
        return "Discarded " + Units.count(changes.size(), "former target") + " of '" + name + "'.";
    }

    /** @param target null for the only one */
    public String putBack(String name, long target) throws InterruptedException {
        RootsStatus status = ask(RootCommand.LIST);
        List<Long> targets =
                changesOf(status, name, target).stream().map(Change::former).toList();
        if (targets.size() > 1)
            throw new CommandException("'" + name + "' has " + targets.size()
                    + " former targets. Say which, by the reference that `driftwood roots` shows");
        long number = new SecureRandom().nextLong() | 1;
        byte[] ticket = TicketLayout.of(operator.status().cluster(), heap.rootShard(), number);
        try (Scope scope = heap.scope(Leaders.PATIENCE)) {
            Ref present = scope.getRoot(name);
            if (present != null && !isProtected(status, name))
                throw new CommandException("'" + name + "' is no longer protected, so what it points to now would be"
                        + " lost. Protect it first");
            ask(RootCommand.issueTicket(name, targets.getFirst(), number));
            if (!scope.compareAndSetRoot(name, present, scope.redeem(ticket)))
                throw new CommandException("a program has just changed '" + name + "' again, so nothing was put back."
                        + " `driftwood roots` says which");
            return "'" + name + "' points to " + Refs.format(targets.getFirst()) + " again."
                    + (present == null ? "" : " What it had meanwhile, " + Refs.format(present.id()) + ", is kept.");
        }
    }

    private static boolean isProtected(RootsStatus status, String name) {
        return status.protections().stream().anyMatch(each -> each.name().equals(name));
    }

    private static List<Change> changesOf(RootsStatus status, String name, long only) {
        List<Change> targets = status.kept().stream()
                .map(Kept::change)
                .filter(change -> change.name().equals(name) && (only == Refs.NULL || change.former() == only))
                .toList();
        if (targets.isEmpty())
            throw new CommandException((only == Refs.NULL ? "nothing is" : Refs.format(only) + " is not")
                    + " kept for '" + name + "'. `driftwood roots` lists what is");
        return targets;
    }

    public String list() throws InterruptedException {
        RootsStatus status = ask(RootCommand.LIST);
        Map<Integer, String> names =
                Reader.of(operator.ask(AdminCommand.PROGRAMS)).list(ClusterStatus.Program::read).stream()
                        .collect(Collectors.toMap(ClusterStatus.Program::id, program -> " (" + program.name() + ")"));
        Function<Change, String> story = change -> change.verb() + " " + Units.time(status.clockMs() - change.atMs())
                + " ago by program " + change.program() + names.getOrDefault(change.program(), "");

        var protections = new Table("PROTECTED ROOT", "TARGET", "KEEPS FOR");
        for (Protection each : status.protections())
            protections.row(each.name(), Refs.format(each.target()), Units.time(each.keepMs()));
        var kept = new Table("KEPT FOR ROOT", "FORMER TARGET", "ENDS IN", "CHANGE");
        for (Kept each : status.kept()) {
            String left = Units.time(Math.max(0, each.endMs() - status.clockMs()));
            kept.row(each.change().name(), Refs.format(each.change().former()), left, story.apply(each.change()));
        }
        var changes = new Table("CHANGED ROOT", "FORMER TARGET", "LATEST CHANGE");
        for (Change each : status.changes().reversed())
            changes.row(each.name(), Refs.format(each.former()), story.apply(each));
        return String.join(
                        "\n",
                        status.protections().isEmpty() ? "No root is protected.\n" : protections.toString(),
                        status.kept().isEmpty() ? "No former target is kept.\n" : kept.toString(),
                        status.changes().isEmpty() ? "No root has been removed or replaced." : changes.toString())
                .strip();
    }

    private RootsStatus ask(RootCommand command) throws InterruptedException {
        return RootsStatus.read(
                Reader.of(new Leaders(operator).ask(heap.rootShard(), AdminCommand.ROOTS, command.word())));
    }
}
