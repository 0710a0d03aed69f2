package io.driftwood.salvage;

import static java.util.Objects.requireNonNull;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.VersionRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The command's side of a salvage: see this package's description. It keeps nothing, so it can be stopped at any point and run again. */
public final class Salvage {
    /** How the command reaches the nodes. It is the only place where it waits. */
    public interface Nodes {
        /** Gives each address its order, and returns the answers that come in time, by address. */
        Map<String, Standing> ask(Map<String, SalvageOrder> orders);

        /** Waits a moment before the nodes are asked again. False if the operator's patience has run out. */
        boolean pause();

        /** Whether it is certain that no process is at this address. Across a network it never is. */
        default boolean hasStopped(String address) {
            return false;
        }
    }

    /** The new cluster, and the addresses of some of its nodes. The seeds will not do, since they may be of another cluster by now. */
    public record Result(long cluster, String name, List<String> nodes) {
        Result(Succession successor, List<String> nodes) {
            this(successor.cluster(), successor.name(), nodes);
        }
    }

    private final Nodes nodes;
    private final List<String> seeds;
    private final OperatorsWord word;
    private final RandomGenerator random;
    private final Consumer<String> progress;

    /**
     * @param seeds the addresses to begin with. A node among them that is set up for the cluster takes part, even if it is not listed
     */
    public Salvage(
            Nodes nodes, List<String> seeds, OperatorsWord word, RandomGenerator random, Consumer<String> progress) {
        this.nodes = nodes;
        this.seeds = List.copyOf(seeds);
        this.word = word;
        this.random = random;
        this.progress = progress;
    }

    /**
     * Changes nothing. Returns null if there is nothing left to decide, since the cluster has that name, or a plan binds already.
     *
     * @throws SalvageException if it could not be done
     */
    public @Nullable Assessment preview(String name) {
        Respondents survey = survey(name);
        return survey.unfinished() != null || isDone(survey, name) ? null : assess(survey, name);
    }

    /**
     * Salvages the cluster, or finishes an earlier salvage of it, and returns the new cluster. That has yet to be founded.
     *
     * @param accepted the groups that may lose confirmed writes
     * @throws SalvageException if it can go no further
     */
    public Result run(String name, Set<Integer> accepted) {
        Respondents survey = survey(name);
        Succession successor = survey.unfinished();
        if (successor == null && isDone(survey, name)) return new Result(survey.subject(), addresses(survey.members()));
        if (successor == null) {
            refuseUnaccepted(assess(survey, name), accepted, "nothing has been done");
            long ballot = survey.nextBallot(random);
            survey = freeze(survey, ballot);
            // A rival may have saved its plan everywhere just before this ballot shut it out.
            successor = survey.unfinished();
            if (successor == null) return planAndSwitch(survey, ballot, name, accepted);
        }
        progress.accept("An earlier salvage, as '" + successor.name() + "', was interrupted. Finishing it.");
        long id = successor.cluster();
        Result finished = switchTo(
                successor,
                addresses(survey.answers().values().stream()
                        .filter(each -> each.hasPlanFor(id))
                        .toList()));
        return successor.name().equals(name) && !isDone(survey(name), name) ? run(name, accepted) : finished;
    }

    private Result planAndSwitch(Respondents frozen, long ballot, String name, Set<Integer> accepted) {
        // Only now are the logs final, so only this assessment counts.
        Assessment assessment = assess(frozen, name);
        refuseUnaccepted(assessment, accepted, "the nodes are frozen, and stay so until it is finished or cancelled");
        FoundingPlan plan = assessment.plan(name, random);
        Succession successor = frozen.subject()
                .next(
                        plan,
                        frozen.members().stream()
                                .map(Standing::planned)
                                .filter(Objects::nonNull)
                                .map(Succession::cluster));
        List<String> parties =
                plan.map().nodes().stream().map(NodeEntry::address).toList();
        progress.accept("Saving the plan on " + parties.size() + " nodes.");
        var save = new SalvageOrder.Save(ballot, plan, successor);
        await(
                "saved the plan",
                parties,
                _ -> save,
                each -> each.hasPlanFor(successor.cluster()) || each.cluster() == successor.cluster(),
                ballot);
        return switchTo(successor, parties);
    }

    private Result switchTo(Succession successor, List<String> parties) {
        progress.accept("Switching " + parties.size() + " nodes to the cluster '" + successor.name() + "'.");
        var order = new SalvageOrder.Switch(successor.cluster());
        await("switched", parties, _ -> order, each -> each.cluster() == successor.cluster(), Long.MAX_VALUE);
        return new Result(successor, parties);
    }

    /**
     * Has the frozen nodes run the cluster again, and returns how many there were.
     *
     * @throws SalvageException if it is too late for that, or may be
     */
    public int cancel() {
        Respondents survey = survey("");
        refuseIfPlanMayBind(survey);
        List<Standing> frozen =
                survey.members().stream().filter(Standing::isFrozen).toList();
        long ballot = survey.nextBallot(random);
        // The new ballot comes first, or a salvage that is still running could save its plan on the rest meanwhile.
        Map<String, Standing> answers = new LinkedHashMap<>(survey.answers());
        answers.putAll(freeze(frozen, ballot));
        refuseIfPlanMayBind(Respondents.of(answers, ""));
        var thaw = new SalvageOrder.Thaw(ballot);
        await("thawed", addresses(frozen), _ -> thaw, each -> !each.isFrozen(), ballot);
        return frozen.size();
    }

    /** A plan can't come to bind once a node that it needs is frozen under a later ballot without it. */
    private static void refuseIfPlanMayBind(Respondents survey) {
        for (Standing each : survey.answers().values()) {
            Succession planned = each.planned();
            if (planned == null) continue;
            boolean isLacked = each.planNodes().stream()
                    .map(survey.answers()::get)
                    .anyMatch(other -> other != null
                            && other.cluster() != planned.cluster()
                            && !other.hasPlanFor(planned.cluster()));
            if (!isLacked || planned.cluster() == survey.subject().cluster())
                throw new SalvageException("it is too late to cancel: a node may have switched to '" + planned.name()
                        + "' already. Run the salvage again to finish it");
        }
    }

    /** Asks the seeds, and then every node that their answers speak of. */
    private Respondents survey(String name) {
        Map<String, Standing> answers = new LinkedHashMap<>();
        Set<String> asked = new HashSet<>();
        List<String> next = seeds;
        while (true) {
            asked.addAll(next);
            // A seed may be spelt otherwise than it advertises itself.
            for (Standing each : ask(next, _ -> new SalvageOrder.Survey()).values())
                answers.putIfAbsent(each.address(), each);
            asked.addAll(answers.keySet());
            if (answers.isEmpty()) throw new SalvageException("none of " + seeds + " answers");
            Respondents survey = Respondents.of(answers, name);
            next = survey.addresses().stream()
                    .filter(address -> !asked.contains(address))
                    .toList();
            if (next.isEmpty()) return survey;
        }
    }

    /** A founding needs every node of its plan, so one that has lost a node since is planned again. */
    private boolean isDone(Respondents survey, String name) {
        ClusterMap map = survey.latestMap();
        return hasName(survey, name)
                && !(map.ancestry().isFounding() && map.nodes().stream().anyMatch(word::leavesOut));
    }

    private boolean hasName(Respondents survey, String name) {
        Succession subject = survey.subject();
        if (subject.formerNames().contains(name)
                || (subject.name().equals(name) && subject.formerIds().isEmpty()))
            throw new SalvageException(
                    "a salvaged cluster needs a name that none has had, and this one has been called '" + name + "'");
        return subject.name().equals(name);
    }

    /** No node is ever left out for being silent. It may be only cut off, and be confirming writes that would then be lost. */
    private Assessment assess(Respondents survey, String name) {
        ClusterMap map = survey.latestMap();
        // H10. Nodes of the release before may answer for a version that can't hold what a loss orphans.
        if (map.protocol() < VersionRange.SPOKEN.oldest())
            throw new SalvageException("this cluster uses protocol version " + map.protocol()
                    + ". Salvage it with the command of the release that its nodes run");
        // Those that the earlier plan left out are named again, and are no longer listed.
        boolean isRepeat = survey.subject().name().equals(name);
        for (String each : new TreeSet<>(word.without())) {
            if (!isRepeat && map.nodes().stream().noneMatch(node -> OperatorsWord.names(Set.of(each), node)))
                throw new SalvageException("the cluster lists no node '" + each + "'. Give its id or its address");
        }
        List<Standing> parties = survey.members().stream()
                .filter(each -> !isLeftOut(map.nodeAt(each.address())))
                .toList();
        List<NodeEntry> mayRun = map.nodes().stream()
                .filter(node -> word.leavesOut(node) && !survey.answers().containsKey(node.address()))
                .filter(node -> !word.hasStopped(node) && !nodes.hasStopped(node.address()))
                .toList();
        Assessment assessment = Assessment.of(map, parties, mayRun);
        List<NodeEntry> silent =
                assessment.absent().stream().filter(node -> !isLeftOut(node)).toList();
        if (!silent.isEmpty())
            throw new SalvageException("no node of this cluster answers at "
                    + silent.stream()
                            .map(node -> node.address() + " (node " + node.id() + ")")
                            .collect(Collectors.joining(", "))
                    + ". Bring back what you can, and name the rest: --without "
                    + assessment.absent().stream()
                            .map(node -> String.valueOf(node.id()))
                            .collect(Collectors.joining(",")));
        var _ = assessment.plan(name, random); // So that what can't be done is refused before any node is frozen.
        return assessment;
    }

    private boolean isLeftOut(@Nullable NodeEntry node) {
        return node != null && word.leavesOut(node);
    }

    private static void refuseUnaccepted(Assessment assessment, Set<Integer> accepted, String state) {
        if (!accepted.containsAll(assessment.losses().keySet()))
            throw new SalvageException(state + ", since this loss has not been accepted:\n"
                    + String.join("\n", assessment.describe()) + "\nTo accept it, add --accept-loss "
                    + assessment.losses().keySet().stream().map(String::valueOf).collect(Collectors.joining(",")));
        if (!assessment.questions().isEmpty())
            throw new SalvageException(
                    state + ", since it needs your word:\n" + String.join("\n", assessment.questions()));
    }

    /** Those that are left out are frozen too, if they answer, so that they confirm no more writes. */
    private Respondents freeze(Respondents survey, long ballot) {
        progress.accept("Freezing " + survey.members().size() + " nodes.");
        return new Respondents(freeze(survey.members(), ballot), survey.subject());
    }

    private Map<String, Standing> freeze(List<Standing> members, long ballot) {
        Map<String, SalvageOrder> orders = new HashMap<>();
        for (Standing each : members) orders.put(each.address(), new SalvageOrder.Freeze(each.cluster(), ballot));
        return await(
                "frozen",
                addresses(members),
                address -> requireNonNull(orders.get(address)),
                each -> each.isFrozen() && each.ballot() == ballot,
                ballot);
    }

    /** Repeats an order until every node shows that it has carried it out, and returns those answers. */
    private Map<String, Standing> await(
            String what,
            List<String> addresses,
            Function<String, SalvageOrder> order,
            Predicate<Standing> isDone,
            long ballot) {
        Map<String, Standing> done = new TreeMap<>();
        List<String> left = addresses;
        while (true) {
            ask(left, order).forEach((address, each) -> {
                if (isDone.test(each)) done.put(address, each);
                else if (each.ballot() > ballot)
                    throw new SalvageException(
                            "another salvage of this cluster has begun since this one. Let that one finish");
            });
            left = left.stream().filter(address -> !done.containsKey(address)).toList();
            if (left.isEmpty()) return done;
            if (!nodes.pause())
                throw new SalvageException("the nodes at " + left + " have not said that they have " + what
                        + ". Run it again, and name with --without any that can't be brought back");
        }
    }

    private Map<String, Standing> ask(List<String> addresses, Function<String, SalvageOrder> order) {
        Map<String, SalvageOrder> orders = new LinkedHashMap<>();
        for (String address : addresses) orders.put(address, order.apply(address));
        return nodes.ask(orders);
    }

    private static List<String> addresses(List<Standing> standings) {
        return standings.stream().map(Standing::address).toList();
    }
}
