package io.driftwood.directory.status;

import io.driftwood.directory.status.RoomFacts.Cycles;
import io.driftwood.directory.status.RoomFacts.NodeRoom;
import io.driftwood.wire.Refs;
import io.driftwood.wire.Shortage;
import io.driftwood.wire.Shortage.Cause;
import java.util.Locale;

/** The words for a {@link RoomDiagnosis}. Only live data that fills the whole cluster, or a node that every shard needs, earns the advice to add nodes. */
final class ShortageText {
    /** A measurement that is older than this is given with its age. */
    private static final long FRESH_MS = 10_000;

    private ShortageText() {}

    /** @param first the shard that will be full first, and its ceiling */
    static String ofMemory(int[] shards, int first, Ceiling ceiling, long fullInMs) {
        NodeRoom node = ceiling.node();
        String state = "Room is short on " + StatusFormat.list("shard", shards) + ". "
                + (node == null ? "Shard " + first : "Node " + node.id()) + " holds " + percent(ceiling.fill())
                + " of the "
                + (ceiling.isOfSlots()
                        ? String.format(Locale.ROOT, "%,d objects", Refs.MAX_SLOTS)
                        : StatusFormat.bytes(ceiling.limitBytes()))
                + (node == null ? " that one shard may" : " that it can");
        if (fullInMs == Shortage.UNKNOWN) return state + ".";
        if (fullInMs == 0) return state + ", and allocations are being refused.";
        return state + ", and at this rate will be full in " + roughly(fullInMs) + ".";
    }

    static String cause(Cause cause, Ceiling ceiling, Cycles cycles, double clusterFill, boolean hasEveryShard) {
        String cluster = "the cluster's is " + percent(clusterFill) + " of what its nodes could hold";
        return switch (cause) {
            case LIVE_DATA ->
                "The cause is live data: " + live(ceiling, cycles) + ", and " + cluster
                        + ". Drop references, or add nodes." + waitForDropped(cycles);
            case FULL_SHARD ->
                "The cause is a full " + (ceiling.node() == null ? "shard" : "node") + ", not a full cluster: "
                        + live(ceiling, cycles) + ", but " + cluster
                        + (hasEveryShard
                                ? ". Every shard has a member there. Drop references, or if none is being moved, give its zone another node."
                                : ". Drop references, or put objects on other shards; more nodes are not needed.")
                        + waitForDropped(cycles);
            case SLOW_CYCLE ->
                "The cause is a slow cycle: " + slowness(cycles) + ", and garbage that spans shards waits for it; "
                        + live(ceiling, cycles) + ". Allocate more slowly until it ends.";
            case SILENT_PROGRAM ->
                "The cause is a silent program: old garbage waits for "
                        + StatusFormat.list("program", cycles.silentPrograms()) + "; " + live(ceiling, cycles)
                        + ". The wait ends with its lease, or with 'driftwood evict " + cycles.silentPrograms()[0]
                        + "' if you know that it is dead.";
            case ABSENT_SHARD ->
                "The cause is an absent shard: old garbage waits for "
                        + StatusFormat.list("shard", cycles.absentShards()) + "; " + live(ceiling, cycles)
                        + ". Bring its nodes back within reach.";
            case NOT_YET_KNOWN ->
                "The cause is not yet known: " + live(ceiling, cycles) + ", and the next will show what is garbage.";
            case DISK ->
                "The cause is the disk, which has room for fewer objects than the node's memory; "
                        + live(ceiling, cycles) + ". Give it more disk, or drop references." + waitForDropped(cycles);
        };
    }

    static String ofDisks(int[] shards, long fullInMs, int[] nodes) {
        String when = fullInMs > 0 ? ", and at this rate will run out in " + roughly(fullInMs) : "";
        return (fullInMs == 0 ? "Room has run out on " : "Room is short on ") + StatusFormat.list("shard", shards)
                + when
                + ". The cause is the disk: it is " + (fullInMs == 0 ? "full or failing" : "filling") + " on "
                + StatusFormat.nodes(nodes) + ". Give them more disk, or drop references.";
    }

    private static String live(Ceiling ceiling, Cycles cycles) {
        if (ceiling.liveFill() < 0) return "this coordinator has not yet seen a full cycle";
        String age =
                cycles.sinceFullMs() < FRESH_MS ? "" : ", " + StatusFormat.duration(cycles.sinceFullMs()) + " ago,";
        return "at the latest full cycle" + age + " its live data was " + percent(ceiling.liveFill()) + " of that";
    }

    private static String slowness(Cycles cycles) {
        return cycles.underWayMs() > cycles.lastMs()
                ? "this one has not ended in " + StatusFormat.duration(cycles.underWayMs())
                : "one takes " + StatusFormat.duration(cycles.lastMs());
    }

    private static String waitForDropped(Cycles cycles) {
        String absent = CollectionProblems.parties(cycles.absentShards(), cycles.silentPrograms());
        return absent.isEmpty() ? "" : " What is dropped now waits for " + absent + ".";
    }

    private static String roughly(long ms) {
        return "about " + StatusFormat.duration(Math.max(1000, ms));
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }
}
