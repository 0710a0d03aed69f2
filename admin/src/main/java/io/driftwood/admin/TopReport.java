package io.driftwood.admin;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** What {@code driftwood top} finds. It prints as JSON just as it is declared. Every rate is an estimate, for one second. */
public record TopReport(
        double seconds,
        List<Contended> contended,
        List<Busy> changing,
        List<Busy> onlyRead,
        List<Attempts> programs,
        List<Load> shards,
        List<MissingShards> missing) {
    private static final int MAX_NAMES = 3;
    private static final int MAX_IDS = 4;

    /** @param name empty if it has ended */
    public record Program(int id, String name) {}

    /** @param map the named map that it is a node of, or whose index it is a node of. Or empty */
    public record Busy(
            String object,
            String type,
            String map,
            String index,
            double readsPerSecond,
            double writesPerSecond,
            List<Program> readers,
            List<Program> writers) {}

    /**
     * @param object empty for a named root
     * @param key a map's key, or a root's name. Or empty
     * @param readWhole whether some of the losers depended on all of the object
     * @param programs some of those that lost or waited
     */
    public record Contended(
            String object,
            String type,
            String map,
            String index,
            String field,
            String key,
            boolean readWhole,
            double conflictsPerSecond,
            double lockWaitsPerSecond,
            double queuedPerSecond,
            List<Program> programs) {}

    public record Attempts(int id, String name, double commitsPerSecond, double lostPerSecond) {}

    /** @param node its leader */
    public record Load(int shard, int node, double requestsPerSecond) {}

    /** @param most the rows of each table */
    public String text(int most) {
        double requests = shards.stream().mapToDouble(Load::requestsPerSecond).sum();
        var text = new StringBuilder("%s requests a second on %s, over %s.\n"
                .formatted(rate(requests), Units.count(shards.size(), "shard"), Units.time((long) (1000 * seconds))));
        if (contended.isEmpty()) text.append("\nNo contention was seen.\n");
        else text.append('\n').append(contention());
        if (!changing.isEmpty()) text.append('\n').append(changingTable());
        if (!onlyRead.isEmpty()) text.append('\n').append(onlyReadTable());
        if (!programs.isEmpty()) text.append('\n').append(attempts(most));
        var load = new Table("SHARD", "LEADER", "REQUESTS/S");
        shards.stream()
                .limit(most)
                .forEach(each -> load.row(each.shard, "node " + each.node, rate(each.requestsPerSecond)));
        text.append('\n').append(load);
        if (!contended.isEmpty()) text.append("\ndocs/operating/contention.md has the cures.\n");
        return text.toString();
    }

    private Table contention() {
        var table = new Table("MOST CONTENDED", "TYPE", "FIELD", "CONFLICTS/S", "LOCK WAITS/S", "QUEUED/S", "PROGRAMS");
        for (Contended each : contended) {
            String part = each.key.isEmpty() ? each.field : each.object.isEmpty() ? each.key : "key " + each.key;
            table.row(
                    each.object.isEmpty() ? "-" : each.object,
                    typeOf(each.type, each.map, each.index),
                    each.readWhole ? (part + " (read whole)").strip() : part.isEmpty() ? "-" : part,
                    rate(each.conflictsPerSecond),
                    rate(each.lockWaitsPerSecond),
                    rate(each.queuedPerSecond),
                    names(each.programs));
        }
        return table;
    }

    private Table changingTable() {
        var table = new Table("BUSIEST", "TYPE", "READS/S", "WRITES/S", "WRITERS");
        for (Busy each : changing)
            table.row(
                    each.object,
                    typeOf(each.type, each.map, each.index),
                    rate(each.readsPerSecond),
                    rate(each.writesPerSecond),
                    names(each.writers));
        return table;
    }

    private Table onlyReadTable() {
        var table = new Table("ONLY READ", "TYPE", "READS/S", "READERS");
        for (Busy each : onlyRead)
            table.row(
                    each.object,
                    typeOf(each.type, each.map, each.index),
                    rate(each.readsPerSecond),
                    names(each.readers));
        return table;
    }

    private Table attempts(int most) {
        var table = new Table("PROGRAM", "NAME", "COMMITS/S", "LOST/S", "LOST");
        programs.stream()
                .limit(most)
                .forEach(each -> table.row(
                        each.id,
                        each.name,
                        rate(each.commitsPerSecond),
                        rate(each.lostPerSecond),
                        Math.round(100 * each.lostPerSecond / (each.lostPerSecond + each.commitsPerSecond)) + "%"));
        return table;
    }

    private static String typeOf(String type, String map, String index) {
        if (map.isEmpty()) return type.isEmpty() ? "-" : type;
        return type + " of '" + map + "'" + (index.isEmpty() ? "" : " by '" + index + "'");
    }

    private static String rate(double perSecond) {
        return perSecond == 0 || perSecond >= 10
                ? Units.count(Math.round(perSecond))
                : String.format(Locale.ROOT, "%.1f", perSecond);
    }

    /** As {@code planner (3, 4), audit (9)}. */
    private static String names(List<Program> programs) {
        if (programs.isEmpty()) return "-";
        List<String> names = programs.stream().map(Program::name).distinct().toList();
        return names.stream()
                        .limit(MAX_NAMES)
                        .map(name -> (name + " (" + idsOf(name, programs) + ")").strip())
                        .collect(Collectors.joining(", "))
                + (names.size() > MAX_NAMES ? ", ..." : "");
    }

    private static String idsOf(String name, List<Program> programs) {
        List<String> ids = programs.stream()
                .filter(each -> each.name.equals(name))
                .map(each -> String.valueOf(each.id))
                .toList();
        return ids.size() <= MAX_IDS ? String.join(", ", ids) : String.join(", ", ids.subList(0, MAX_IDS)) + ", ...";
    }
}
