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
    private final Set<Integer> acceptedLosses;
    private final PrintStream out;
    private final Set<Step> shown = new HashSet<>();

    /** @param acceptedLosses the groups that may be forced on even if that can lose confirmed writes */
    public GoneNodes(Operator operator, List<String> names, Set<Integer> acceptedLosses, PrintStream out) {
        this.operator = operator;
        this.names = String.join(",", names);
        this.acceptedLosses = acceptedLosses;
        this.out = out;
    }

    /** Says what would be done, and changes nothing. */
    public void preview() throws InterruptedException {
        RemovalPlan plan = showPlan();
        if (plan.nodes().isEmpty() && plan.steps().isEmpty()) return;
        out.println("Nothing has been done yet. To do it: " + command(plan));
    }

    /** Says what it will do, does it, and forgets the nodes once no group counts on them. */
    public void remove(Duration patience) throws InterruptedException {
        long deadlineNs = System.nanoTime() + patience.toNanos();
        RemovalPlan plan = showPlan();
        if (plan.steps().stream().anyMatch(this::isUnacceptedLoss))
            throw new CommandException("nothing has been done. If you accept that loss: " + command(plan));
        // An address no longer names a node once that is forgotten.
        String ids = plan.nodes().isEmpty() ? names : ids(plan);
        long unblockedNs = System.nanoTime();
        while (!plan.nodes().isEmpty() || !plan.steps().isEmpty()) {
            String obstacle;
            try {
                plan = advance(ids);
                obstacle = plan.steps().stream().allMatch(this::isGivenUp) ? forget(plan) : obstacle(plan);
            } catch (RefusedException noAnswer) {
                obstacle = ""; // The directory is electing a leader.
            }
            if (obstacle.isEmpty()) unblockedNs = System.nanoTime();
            else if (System.nanoTime() - unblockedNs > SETTLING.toNanos())
                throw new CommandException("it can go no further. " + obstacle + "\nThen run: " + command(plan));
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
        if (plan.steps().stream().anyMatch(GoneNodes::isLoss)) return "CONFIRMED WRITES MAY BE LOST, as it says above.";
        if (has(plan, Action.UNDECIDED) || has(plan, Action.BLOCKED))
            return "What may be lost is not yet known for every group. None that may lose a confirmed write is forced"
                    + " unless --accept-loss names it.";
        if (has(plan, Action.FORCE))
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
        for (Step step : plan.steps()) {
            if (step.action() != Action.FORCE_WITH_LOSS || isUnacceptedLoss(step)) continue;
            ask(ids, "force " + step.group());
            // The shards wait for its leader.
            if (step.group() == Refs.DIRECTORY) break;
        }
        return plan;
    }

    /** Why nothing more can happen without the operator, or empty. */
    private String obstacle(RemovalPlan plan) {
        List<Step> stopped = plan.steps().stream()
                .filter(step ->
                        step.action() == Action.BLOCKED || step.action() == Action.NEEDS_NODE || isUnacceptedLoss(step))
                .toList();
        boolean noDirectory =
                stopped.stream().anyMatch(step -> step.group() == Refs.DIRECTORY && step.action() != Action.NEEDS_NODE);
        return noDirectory || plan.steps().stream().allMatch(step -> stopped.contains(step) || isGivenUp(step))
                ? stopped.stream().map(Step::text).collect(Collectors.joining("\n"))
                : "";
    }

    /** Returns the cluster's objection, or empty. */
    private String forget(RemovalPlan plan) {
        String accepted = has(plan, Action.GIVE_UP) ? " force" : "";
        try {
            for (NodeEntry node : plan.nodes())
                out.println(
                        new String(operator.ask(AdminCommand.FORGET, node.id() + accepted), StandardCharsets.UTF_8));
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

    private boolean isUnacceptedLoss(Step step) {
        return isLoss(step) && !acceptedLosses.contains(step.group());
    }

    private static boolean isLoss(Step step) {
        return step.action() == Action.FORCE_WITH_LOSS || step.action() == Action.GIVE_UP;
    }

    /** Such a step stays in the plan until the node is forgotten. */
    private boolean isGivenUp(Step step) {
        return step.action() == Action.GIVE_UP && acceptedLosses.contains(step.group());
    }

    private static boolean has(RemovalPlan plan, Action action) {
        return plan.steps().stream().anyMatch(step -> step.action() == action);
    }

    private static String ids(RemovalPlan plan) {
        return plan.nodes().stream().map(node -> String.valueOf(node.id())).collect(Collectors.joining(","));
    }

    private String command(RemovalPlan plan) {
        String losing = plan.steps().stream()
                .filter(GoneNodes::isLoss)
                .map(step -> String.valueOf(step.group()))
                .distinct()
                .collect(Collectors.joining(","));
        return "driftwood recover --gone " + names + " --force" + (losing.isEmpty() ? "" : " --accept-loss " + losing);
    }
}
