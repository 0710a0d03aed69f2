package io.driftwood.admin;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Operator;
import io.driftwood.client.RefusedException;
import io.driftwood.transport.Address;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.RemovalPlan;
import io.driftwood.wire.RemovalPlan.Action;
import io.driftwood.wire.RemovalPlan.Step;
import java.io.IOException;
import java.io.PrintStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Takes a cluster on without nodes that are gone for good. The cluster says what is left to do, and does what it can
 * each time that it is asked. Nothing is remembered here, so this can be stopped at any point and run again.
 */
public final class GoneNodes {
    private static final int POLL_MS = 250;
    private static final int CONNECT_MS = 1000;

    /** An election, or a new coordinator's wait for reports, looks like an obstacle for less than this. */
    private static final Duration SETTLING = Duration.ofSeconds(10);

    private final Operator operator;
    private final String names;
    private final PrintStream out;
    private final Set<Step> shown = new HashSet<>();

    public GoneNodes(Operator operator, List<String> names, PrintStream out) {
        this.operator = operator;
        this.names = String.join(",", names);
        this.out = out;
    }

    /** Says what would be done, and changes nothing. */
    public void preview() throws InterruptedException {
        RemovalPlan plan = showPlan();
        if (plan.nodes().isEmpty() && plan.steps().isEmpty()) return;
        refuseIfItNeedsSalvage(plan, "nothing has been done");
        out.println("Nothing has been done yet. To do it: " + command());
    }

    /** Says what it will do, does it, and forgets the nodes once no group counts on them. */
    public void remove(Duration patience) throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        RemovalPlan plan = showPlan();
        refuseIfItNeedsSalvage(plan, "nothing has been done");
        // An address no longer names a node once that is forgotten.
        String ids = plan.nodes().isEmpty() ? names : ids(plan);
        long unblockedNs = System.nanoTime();
        while (!plan.nodes().isEmpty() || !plan.steps().isEmpty()) {
            String obstacle;
            try {
                plan = advance(ids);
                obstacle = plan.steps().isEmpty() ? forget(plan) : obstacle(plan);
            } catch (RefusedException noAnswer) {
                obstacle = ""; // The directory is electing a leader.
            }
            if (obstacle.isEmpty()) unblockedNs = System.nanoTime();
            else if (System.nanoTime() - unblockedNs > SETTLING.toNanos()) {
                refuseIfItNeedsSalvage(plan, "it can go no further");
                throw new CommandException("it can go no further. " + obstacle + "\nThen run: " + command());
            }
            if (System.nanoTime() - deadlineNs > 0)
                throw new CommandException("it has not finished after " + Units.time(patience.toMillis())
                        + ". Run it again to go on.\n"
                        + StatusText.summary(operator.status()).strip());
            Thread.sleep(POLL_MS);
        }
        out.println("Done: no group counts on " + names + ". See that one of everyone's seeds is still alive.");
    }

    private RemovalPlan showPlan() throws InterruptedException {
        long deadlineNs = System.nanoTime() + SETTLING.toNanos();
        RemovalPlan plan = ask(names);
        plan.nodes().forEach(GoneNodes::refuseIfListening);
        while (has(plan, Action.UNDECIDED) && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(POLL_MS);
            plan = ask(names);
        }
        show(plan);
        for (NodeEntry node : plan.nodes())
            out.println("Node " + node.id() + " (" + node.address() + ") is forgotten once no group counts on it.");
        out.println(verdict(plan));
        return plan;
    }

    private String verdict(RemovalPlan plan) {
        if (plan.needsSalvage()) return "This command loses nothing, so it can't take the cluster on.";
        if (has(plan, Action.UNDECIDED) || has(plan, Action.BLOCKED))
            return "Not every group has yet proved that it has all its writes. None goes on until it has.";
        if (has(plan, Action.EXCUSE) || has(plan, Action.NEW_EPOCH))
            return "Nothing confirmed can be lost, provided that no node that is left was started on an old copy of"
                    + " its disk.";
        return plan.nodes().isEmpty() ? "The cluster does not list " + names + "." : "Nothing confirmed can be lost.";
    }

    /** A node that is paused, or cut off from the others, is silent to them too. But its port is open. */
    private static void refuseIfListening(NodeEntry node) {
        try (Socket socket = new Socket()) {
            socket.connect(Address.parse(node.address()).resolve(), CONNECT_MS);
        } catch (IOException nobodyThere) {
            return;
        }
        throw new CommandException("node " + node.id() + " is not gone: something is listening at " + node.address()
                + ". It may be paused, starting or cut off. Bring it back, or stop it first");
    }

    private RemovalPlan advance(String ids) {
        RemovalPlan plan = ask(ids, "force");
        show(plan);

        return plan;
    }

    /** Why nothing more can happen without the operator, or empty. */
    private String obstacle(RemovalPlan plan) {
        List<Step> stopped = plan.steps().stream()
                .filter(step -> step.action() == Action.BLOCKED
                        || step.action() == Action.NEEDS_NODE
                        || step.action() == Action.SALVAGE)
                .toList();
        boolean noDirectory =
                stopped.stream().anyMatch(step -> step.group() == Refs.DIRECTORY && step.action() != Action.NEEDS_NODE);
        return noDirectory
                        || plan.needsSalvage()
                        || stopped.size() == plan.steps().size()
                ? stopped.stream().map(Step::text).collect(Collectors.joining("\n"))
                : "";
    }

    /** Returns the cluster's objection, or empty. */
    private String forget(RemovalPlan plan) {
        try {
            for (NodeEntry node : plan.nodes())
                out.println(new String(
                        operator.ask(AdminCommand.FORGET, String.valueOf(node.id())), StandardCharsets.UTF_8));
            return "";
        } catch (BadArgumentException refusal) {
            return String.valueOf(refusal.getMessage());
        }
    }

    private RemovalPlan ask(String... arguments) {
        return RemovalPlan.read(Reader.of(operator.ask(AdminCommand.RECOVER, "gone " + String.join(" ", arguments))));
    }

    /** Each step is told once. What a group passes through on its way is no news. */
    private void show(RemovalPlan plan) {
        boolean isFirst = shown.isEmpty();
        for (Step step : plan.steps()) {
            boolean passing = step.action() == Action.UNDECIDED || step.action() == Action.REPLACE;
            if ((isFirst || !passing) && shown.add(step)) out.println(step.text());
        }
    }

    private static boolean has(RemovalPlan plan, Action action) {
        return plan.steps().stream().anyMatch(step -> step.action() == action);
    }

    private static String ids(RemovalPlan plan) {
        return plan.nodes().stream().map(node -> String.valueOf(node.id())).collect(Collectors.joining(","));
    }

    private String command() {
        return "driftwood recover --gone " + names + " --force";
    }

    private void refuseIfItNeedsSalvage(RemovalPlan plan, String state) {
        if (plan.needsSalvage())
            throw new CommandException(
                    state + ". To see what would be lost: driftwood salvage --cluster NEW-NAME --without " + names);
    }
}
