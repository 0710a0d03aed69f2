package io.driftwood.admin;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Operator;
import io.driftwood.client.collections.StoredKeys;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches backwards from an object for a root. Each step asks every shard what points to the objects found so far, so
 * it costs a scan of the heap, in the background. The heap goes on changing meanwhile. A program holds whatever
 * it is working on, so the search goes on past one, until it finds a named root or runs out. To find none proves nothing: a
 * reference may have moved behind the scan, or to a program since its report. Only the collector can tell garbage.
 */
public final class Why {
    private static final int MAX_STEPS = 200;
    private static final int TARGETS_PER_STEP = 1000;

    private static final List<Referrer.Kind> LASTING_FIRST = List.of(
            Referrer.Kind.ROOT,
            Referrer.Kind.FORMER_ROOT,
            Referrer.Kind.HOLD,
            Referrer.Kind.TICKET,
            Referrer.Kind.PROGRAM,
            Referrer.Kind.MIGRATION,
            Referrer.Kind.TRANSACTION);

    private final Operator operator;
    private final ClusterStatus status;
    private final Types types;

    /** For each object found, the edge by which it leads towards the one asked about. */
    private final Map<Long, Referrer> onward = new HashMap<>();

    private final ArrayDeque<Long> frontier = new ArrayDeque<>();

    /** Followed last: an index's map has the same values, under keys that can be shown. */
    private final ArrayDeque<Long> indexNodes = new ArrayDeque<>();

    /** The programs that hold more than their shards keep lists of. */
    private final Set<Long> unlisted = new TreeSet<>();

    private @Nullable Referrer best;
    private int stepsLeft = MAX_STEPS;
    private boolean sawAll = true;

    /** What is said first if the object is lost, or nothing. */
    private String lost = "";

    /** For one search. */
    public Why(Operator operator, ClusterStatus status, Types types) {
        this.types = types;
        this.operator = operator;
        this.status = status;
    }

    public String explain(long ref) {
        try {
            if (!ObjectText.exists(operator, status, ref)) return freed(ref);
        } catch (BadArgumentException refusal) {
            if (!ObjectText.isLost(refusal)) throw refusal;
            lost = Refs.format(ref) + ": " + AdminCommand.LOST_OBJECT + "\n";
        }
        return lost + search(ref);
    }

    /** For a lost object it finds what still leads to the reference, which is what a program would come upon. */
    private String search(long ref) {
        frontier.add(ref);
        while (stepsLeft > 0 && !isExhausted() && !isNamed(best)) step(ref);
        boolean complete = sawAll && isExhausted();
        String others = Units.count(onward.size(), "other object");
        if (best != null) {
            if (isNamed(best)) return path(best, ref);
            return path(best, ref)
                    + (complete
                            ? "\nThe search found no named root, but can miss one whose path is changing. Ask again to be surer."
                            : "\nA named root may lead to it too: the search gave up after " + others + ".");
        }
        if (!lost.isEmpty())
            return complete
                    ? "The search found no root that leads to it."
                    : "The search for a root that leads to it gave up.";
        if (!ObjectText.exists(operator, status, ref)) return freed(ref);
        if (!complete)
            return "The search gave up before it found a root for " + Refs.format(ref) + ", after " + others + ".";
        return "The search found no root for " + Refs.format(ref)
                + (onward.isEmpty() ? "." : ", nor for the " + others + " from which it can be reached.")
                + aboutUnlisted()
                + "\nIt may be alive all the same: the heap changes during a search, and shards know what programs hold only"
                + " from their reports. If it is not, the next full cycle frees it.";
    }

    private static String freed(long ref) {
        return Refs.format(ref) + " is not in the heap. If it ever was, it has been freed as garbage.";
    }

    private String aboutUnlisted() {
        return unlisted.stream()
                .map(id -> "\nProgram " + id + Table.printable(programName(id))
                        + " may hold it: its report was too long to keep.")
                .collect(Collectors.joining());
    }

    private boolean isExhausted() {
        return frontier.isEmpty() && indexNodes.isEmpty();
    }

    private static boolean isNamed(@Nullable Referrer root) {
        return root != null && root.kind() == Referrer.Kind.ROOT;
    }

    private void step(long end) {
        stepsLeft--;
        ArrayDeque<Long> next = frontier.isEmpty() ? indexNodes : frontier;
        List<String> targets = new ArrayList<>();
        while (!next.isEmpty() && targets.size() < TARGETS_PER_STEP) targets.add(Refs.format(next.remove()));
        for (var answer : status.shards().stream()
                .filter(ClusterStatus.Group::open)
                .map(shard -> ask(shard, targets))
                .toList()) {
            List<Referrer> referrers = Reader.of(answer.join()).list(Referrer::read);
            sawAll &= referrers.size() < Referrer.MAX_LISTED;
            for (Referrer referrer : referrers) found(referrer, end);
        }
    }

    private void found(Referrer referrer, long end) {
        if (referrer.kind() == Referrer.Kind.UNLISTED_PROGRAM) {
            unlisted.add(referrer.holder());
        } else if (referrer.kind() != Referrer.Kind.OBJECT) {
            if (best == null || LASTING_FIRST.indexOf(referrer.kind()) < LASTING_FIRST.indexOf(best.kind()))
                best = referrer;
        } else if (referrer.holder() != end && !onward.containsKey(referrer.holder())) {
            follow(referrer, referrer.type() == StoredKeys.INDEX_NODE_TYPE ? indexNodes : frontier);
        }
    }

    /** Each shard may name a thousand at each step, and those that no step is left for would only fill the Java heap. */
    private void follow(Referrer referrer, ArrayDeque<Long> queue) {
        if (queue.size() >= stepsLeft * TARGETS_PER_STEP) {
            sawAll = false;
            return;
        }
        onward.put(referrer.holder(), referrer);
        queue.add(referrer.holder());
    }

    private CompletableFuture<byte[]> ask(ClusterStatus.Group shard, List<String> targets) {
        String[] arguments = Stream.concat(Stream.of(String.valueOf(shard.id())), targets.stream())
                .toArray(String[]::new);
        return operator.askNodeAsync(Leaders.address(status, shard.id()), AdminCommand.REFERRERS, arguments);
    }

    private String path(Referrer root, long end) {
        StringBuilder text = new StringBuilder(Refs.format(end)
                + (lost.isEmpty() ? " is alive because of " : " is still reached from ") + describe(root) + ":\n");
        long at = root.target();
        long map = Refs.NULL;
        for (Referrer edge = onward.get(at); edge != null; edge = onward.get(at)) {
            if (edge.type() == StoredKeys.MAP_TYPE) map = at;
            String key = edge.type() == StoredKeys.MAP_NODE_TYPE && map != Refs.NULL ? keyOf(map, edge) : null;
            text.append("  ")
                    .append(Refs.format(at))
                    .append(", ")
                    .append(
                            key == null
                                    ? describe(edge)
                                    : "a leaf of that map, whose key " + Table.printable(key) + " has")
                    .append('\n');
            at = edge.target();
        }
        return text.append("  ").append(Refs.format(at)).toString();
    }

    private @Nullable String keyOf(long map, Referrer edge) {
        try {
            return new StoredMap(operator, status, map).keyOf(edge.holder(), edge.target());
        } catch (BadArgumentException | IllegalArgumentException | MalformedException notAsItWas) {
            // It has been freed since, or only has a map's type. The path is worth showing all the same.
            return null;
        }
    }

    private String describe(Referrer referrer) {
        return Table.printable(
                switch (referrer.kind()) {
                    case ROOT -> "the named root \"" + referrer.name() + "\"";
                    case FORMER_ROOT -> "the protected root \"" + referrer.name() + "\", as a former target";
                    case HOLD -> "a salvage's hold, until `driftwood release-held`";
                    case TICKET -> "a ticket that has not been redeemed";
                    case MIGRATION -> "a migration that is under way";
                    case TRANSACTION -> "a transaction that is under way";
                    case PROGRAM, UNLISTED_PROGRAM ->
                        "program " + referrer.holder() + programName(referrer.holder()) + ", at its latest report";
                    case OBJECT ->
                        switch (referrer.type()) {
                            case ObjectLayout.FORWARDER -> "which has migrated to";
                            case ObjectLayout.BEFORE_IMAGE ->
                                "an object as it was when its migration was called off, whose reference "
                                        + referrer.field() + " is";
                            case ObjectLayout.CHANNEL -> "a channel, whose queue has";
                            case ObjectLayout.MESSAGE ->
                                "a queued message, whose reference " + referrer.field() + " is";
                            case ObjectLayout.CELL ->
                                "a place in a channel's queue, "
                                        + (referrer.field() == 0 ? "followed by" : "with the message");
                            default ->
                                "of type " + types.name(referrer.type()) + ", whose "
                                        + types.referenceName(referrer.type(), referrer.field()) + " is";
                        };
                });
    }

    private String programName(long id) {
        return status.programs().stream()
                .filter(program -> program.id() == id)
                .map(program -> " (" + program.name() + ")")
                .findFirst()
                .orElse("");
    }
}
