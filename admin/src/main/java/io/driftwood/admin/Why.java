package io.driftwood.admin;

import io.driftwood.client.BadArgumentException;
import io.driftwood.client.Operator;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.ObjectLayout;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Referrer;
import io.driftwood.wire.Refs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Searches backwards from an object for a root. Each step asks every shard what points to the objects found so far, so
 * it costs a scan of the heap, in the background. The heap goes on changing meanwhile.
 */
public final class Why {
    private static final int MAX_STEPS = 200;
    private static final int TARGETS_PER_STEP = 1000;

    private final Operator operator;
    private final ClusterStatus status;
    private final Types types;

    /** For each object found, the edge by which it leads towards the one asked about. */
    private final Map<Long, Referrer> onward = new HashMap<>();

    public Why(Operator operator, ClusterStatus status, Types types) {
        this.types = types;
        this.operator = operator;
        this.status = status;
    }

    public String explain(long ref) {
        if (!exists(ref))
            return Refs.format(ref) + " is not in the heap. If it ever was, it has been freed as garbage.";
        ArrayDeque<Long> frontier = new ArrayDeque<>(List.of(ref));
        boolean sawAll = true;
        for (int step = 0; step < MAX_STEPS && !frontier.isEmpty(); step++) {
            List<String> targets = new ArrayList<>();
            while (!frontier.isEmpty() && targets.size() < TARGETS_PER_STEP)
                targets.add(Refs.format(frontier.remove()));
            for (var answer : status.shards().stream()
                    .filter(ClusterStatus.Group::open)
                    .map(shard -> ask(shard, targets))
                    .toList()) {
                List<Referrer> referrers = Reader.of(answer.join()).list(Referrer::read);
                sawAll &= referrers.size() < Referrer.MAX_LISTED;
                for (Referrer referrer : referrers) {
                    if (referrer.kind() != Referrer.Kind.OBJECT) return path(referrer, ref);
                    if (referrer.holder() != ref && onward.putIfAbsent(referrer.holder(), referrer) == null)
                        frontier.add(referrer.holder());
                }
            }
        }
        String others = Units.count(onward.size(), "other object");
        if (sawAll && frontier.isEmpty())
            return Refs.format(ref) + " is garbage awaiting collection: no root leads to it"
                    + (onward.isEmpty() ? "." : ", nor to the " + others + " from which it can be reached.");
        return "The search gave up before it found a root for " + Refs.format(ref) + ", after " + others + ".";
    }

    private boolean exists(long ref) {
        try {
            ObjectText.image(operator, status, ref);
            return true;
        } catch (BadArgumentException refusal) {
            // A node that has just stopped leading refuses too, and that says nothing of the object.
            if (String.valueOf(refusal.getMessage()).contains("no such object")) return false;
            throw refusal;
        }
    }

    private CompletableFuture<byte[]> ask(ClusterStatus.Group shard, List<String> targets) {
        String[] arguments = Stream.concat(Stream.of(String.valueOf(shard.id())), targets.stream())
                .toArray(String[]::new);
        return operator.askNodeAsync(Leaders.address(status, shard.id()), AdminCommand.REFERRERS, arguments);
    }

    private String path(Referrer root, long end) {
        StringBuilder text = new StringBuilder(Refs.format(end) + " is alive because of " + describe(root) + ":\n");
        long at = root.target();
        for (Referrer edge = onward.get(at); edge != null; edge = onward.get(at)) {
            text.append("  ")
                    .append(Refs.format(at))
                    .append(", ")
                    .append(describe(edge))
                    .append('\n');
            at = edge.target();
        }
        return text.append("  ").append(Refs.format(at)).toString();
    }

    private String describe(Referrer referrer) {
        return Table.printable(
                switch (referrer.kind()) {
                    case ROOT -> "the named root \"" + referrer.name() + "\"";
                    case TICKET -> "a ticket that has not been redeemed";
                    case MIGRATION -> "a migration that is under way";
                    case PROGRAM ->
                        "program " + referrer.holder() + programName(referrer.holder()) + ", at its latest report";
                    case OBJECT ->
                        switch (referrer.type()) {
                            case ObjectLayout.FORWARDER -> "which has migrated to";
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
