package io.driftwood.salvage;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Coded;
import io.driftwood.wire.Codes;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in a salvage, as its disk has it. Every rule for a node is here, as a function from one record to the next.
 *
 * @param ballot the highest that it has been frozen under. It outlasts a thaw, so that a late order can't freeze the node again
 */
public record SalvageRecord(Succession succession, long ballot, Stage stage) {
    /** The name of its files. They stay in the data directory when the rest is set aside. */
    public static final String RECORD = "salvage";

    public sealed interface Stage {}

    /** @param contacts nodes to ask for the cluster besides the seeds, which may all have been left behind too */
    public record Running(List<String> contacts) implements Stage {}

    /** It neither serves nor replicates, so its logs stay as it reports them. */
    public record Frozen() implements Stage {}

    /** It is frozen, and has the plan that it will switch to if it is told to. */
    public record Planned(long ballot, FoundingPlan plan, Succession successor) implements Stage {}

    /** Its data is of that cluster, which was salvaged without it. The succession is the new cluster's. */
    public record LeftBehind(long cluster, List<String> contacts) implements Stage {}

    /**
     * The record as it applies to the rest of the disk. A switch and a setting aside each end with a change elsewhere, so
     * that no crash can come between that change and this record's.
     *
     * @param cluster the id that the disk has or is switching to, or 0
     * @param name that of the node's settings
     */
    public static SalvageRecord load(Storage storage, long cluster, String name) {
        byte[] saved = storage.record(RECORD);
        SalvageRecord none = running(Succession.first(cluster, name));
        if (saved == null) return none;
        SalvageRecord found = read(Reader.of(saved));
        if (found.stage instanceof Planned planned && planned.successor.cluster() == cluster)
            return running(planned.successor);
        if (found.stage instanceof LeftBehind(long former, List<String> contacts)) {
            boolean hasData = cluster != 0 || storage.groups().stream().anyMatch(log -> log.lastIndex() > 0);
            if (cluster == former && hasData) return found;
            found = new SalvageRecord(found.succession, 0, new Running(contacts));
        }
        // With any other id, the disk has been restored since, and the record is of a cluster that has nothing to do
        // with it.
        return cluster == 0 || cluster == found.succession.cluster() ? found : none;
    }

    private static SalvageRecord running(Succession succession) {
        return new SalvageRecord(succession, 0, new Running(List.of()));
    }

    /** The name that a node runs under, if its settings give this one. They may be changed before the switch, or long after. */
    public String nameFor(String setUpFor) {
        boolean isNext = stage instanceof Planned planned && planned.plan.name().equals(setUpFor);
        return isNext || succession.formerNames().contains(setUpFor) ? succession.name() : setUpFor;
    }

    /** The same for a node that has found its cluster since it started. */
    public SalvageRecord inCluster(long cluster, String name) {
        boolean applies = cluster == 0 || cluster == succession.cluster() || !(stage instanceof Running);
        return applies ? this : running(Succession.first(cluster, name));
    }

    /**
     * What an order makes of it. The node carries out a {@link SalvageOrder.Switch} itself: see {@link #planFor}.
     *
     * @param cluster the node's id, or 0
     */
    public SalvageRecord after(SalvageOrder order, long cluster) {
        if (stage instanceof LeftBehind) return this;
        boolean isFrozen = !(stage instanceof Running);
        return switch (order) {
            // A late order for the former cluster must not freeze the new one.
            case SalvageOrder.Freeze freeze
            when freeze.cluster() == cluster && freeze.ballot() > ballot ->
                new SalvageRecord(succession, freeze.ballot(), isFrozen ? stage : new Frozen());
            case SalvageOrder.Save save
            when isFrozen && save.ballot() == ballot && !isPlannedIn(ballot) ->
                new SalvageRecord(succession, ballot, new Planned(ballot, save.plan(), save.successor()));
            case SalvageOrder.Thaw thaw
            when isFrozen && thaw.ballot() == ballot -> new SalvageRecord(succession, ballot, new Running(List.of()));
            default -> this;
        };
    }

    /** For a node that is running, and hears of a plan that binds and leaves it out. */
    public SalvageRecord frozen() {
        return new SalvageRecord(succession, ballot, new Frozen());
    }

    private boolean isPlannedIn(long someBallot) {
        return stage instanceof Planned planned && planned.ballot == someBallot;
    }

    /** The plan that it has saved for the cluster with that id, or null. */
    public @Nullable FoundingPlan planFor(long successor) {
        return stage instanceof Planned planned && planned.successor.cluster() == successor ? planned.plan : null;
    }

    public static SalvageRecord leftBehind(long cluster, Succession successor, List<String> contacts) {
        return new SalvageRecord(successor, 0, new LeftBehind(cluster, contacts));
    }

    public void save(Storage storage, Runnable whenDurable) {
        Writer out = new Writer();
        write(out);
        storage.putRecord(RECORD, out.toArray(), whenDurable);
    }

    private enum Kind implements Coded {
        RUNNING(0),
        FROZEN(1),
        PLANNED(2),
        LEFT_BEHIND(3);

        private static final Codes<Kind> CODES = Codes.of(Kind.class);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    void write(Writer out) {
        succession.write(out);
        out.i64(ballot);
        switch (stage) {
            case Running _ -> out.code(Kind.RUNNING);
            case Frozen _ -> out.code(Kind.FROZEN);
            case Planned planned -> {
                planned.plan.write(out.code(Kind.PLANNED).i64(planned.ballot));
                planned.successor.write(out);
            }
            case LeftBehind behind ->
                out.code(Kind.LEFT_BEHIND).i64(behind.cluster).list(behind.contacts, (each, to) -> to.string(each));
        }
    }

    static SalvageRecord read(Reader in) {
        return new SalvageRecord(
                Succession.read(in),
                in.i64(),
                switch (Kind.CODES.read(in)) {
                    case RUNNING -> new Running(List.of());
                    case FROZEN -> new Frozen();
                    case PLANNED -> new Planned(in.i64(), FoundingPlan.read(in), Succession.read(in));
                    case LEFT_BEHIND -> new LeftBehind(in.i64(), in.list(Reader::string));
                });
    }
}
