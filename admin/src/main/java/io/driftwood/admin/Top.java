package io.driftwood.admin;

import io.driftwood.client.DriftwoodException;
import io.driftwood.client.Operator;
import io.driftwood.client.TypeNames;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import io.driftwood.wire.activity.Culprit;
import io.driftwood.wire.activity.HotSpot;
import io.driftwood.wire.activity.HotSpot.Event;
import io.driftwood.wire.activity.RecentAttempts;
import io.driftwood.wire.activity.ShardSample;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts the shards' samples together with what programs have told the coordinator, and gives it all names. */
public final class Top {
    private final Operator operator;
    private final ClusterOptions cluster;
    private final Consumer<String> warn;

    private final Map<Long, Row> reads = new LinkedHashMap<>();
    private final Map<Long, Row> writes = new LinkedHashMap<>();
    private final Map<Culprit, Row> contended = new LinkedHashMap<>();
    private final Map<Long, Integer> types = new HashMap<>();
    private final Map<Integer, String> programNames = new HashMap<>();

    private static final class Row {
        final Culprit where;
        final double[] perSecond = new double[Event.values().length];
        final Set<Integer> programs = new TreeSet<>();
        byte[] key = {};
        boolean wasReadWhole;
        double total;

        Row(Culprit where) {
            this.where = where;
        }

        double of(Event event) {
            return perSecond[event.ordinal()];
        }
    }

    /** @param warn is told of whatever makes the report poorer, other than shards that are missing */
    public Top(Operator operator, ClusterOptions cluster, Consumer<String> warn) {
        this.operator = operator;
        this.cluster = cluster;
        this.warn = warn;
    }

    /** @param only the shards to sample, or none for all */
    public TopReport take(Duration span, List<Integer> only, int most) throws InterruptedException {
        var survey = new ShardSurvey(operator, AdminCommand.SAMPLE, span);
        notePrograms(survey.status());
        var findings = survey.run(only, ShardSample::read);
        List<TopReport.Load> shards = new ArrayList<>();
        for (var answer : findings.answers()) {
            ShardSample sample = answer.value();
            for (HotSpot spot : sample.spots()) add(spot, sample.spanMs());
            shards.add(
                    new TopReport.Load(answer.shard(), answer.node(), round(rate(sample.requests(), sample.spanMs()))));
        }
        shards.sort(
                Comparator.comparingDouble(TopReport.Load::requestsPerSecond).reversed());
        if (shards.isEmpty())
            return new TopReport(0, List.of(), List.of(), List.of(), List.of(), shards, findings.missing());
        List<TopReport.Attempts> programs = askCoordinator(survey.status(), only);

        TypeNames names = Types.names(cluster, warn);
        var maps = new NamedMaps(operator, survey.status(), cluster);
        return new TopReport(
                span.toMillis() / 1000.0,
                worst(contended, most).stream()
                        .map(row -> contention(row, names, maps))
                        .toList(),
                busiest(true, most).stream()
                        .map(object -> busy(object, names, maps))
                        .toList(),
                busiest(false, most).stream()
                        .map(object -> busy(object, names, maps))
                        .toList(),
                programs,
                shards,
                findings.missing());
    }

    private void notePrograms(ClusterStatus status) {
        for (ClusterStatus.Program program : status.programs()) programNames.put(program.id(), program.name());
    }

    private Row add(HotSpot spot, long spanMs) {
        Culprit at = spot.where();
        Row row = switch (spot.event()) {
            case READ -> reads.computeIfAbsent(at.object(), _ -> new Row(at));
            case WRITE -> writes.computeIfAbsent(at.object(), _ -> new Row(at));
            case CONFLICT, LOCK_WAIT, QUEUE, OWN_QUEUE ->
                contended.computeIfAbsent(new Culprit(at.object(), 0, at.part(), at.field(), false), Row::new);
        };
        row.perSecond[spot.event().ordinal()] += rate(spot.count(), spanMs);
        row.total += rate(spot.count(), spanMs);
        row.wasReadWhole |= at.wasReadWhole();
        if (row.key.length == 0) row.key = spot.key();
        for (int program : spot.programs()) row.programs.add(program);
        // A program may not know the type. The shards come first, and do.
        if (at.type() != Culprit.NO_TYPE) types.putIfAbsent(at.object(), at.type());
        return row;
    }

    /** Adds what no shard hears of: the attempts that give way to others of their own program. */
    private List<TopReport.Attempts> askCoordinator(ClusterStatus before, List<Integer> only) {
        String without = "Programs' own counts are left out, since ";
        if (before.coordinator() == 0) {
            warn.accept(without + "there is no coordinator.");
            return List.of();
        }
        List<RecentAttempts> all;
        try {
            notePrograms(operator.status());
            all = Reader.of(operator.ask(AdminCommand.ATTEMPTS)).list(RecentAttempts::read);
        } catch (DriftwoodException e) {
            boolean isOld = String.valueOf(e.getMessage()).contains(AdminCommand.UNKNOWN);
            warn.accept(without + (isOld ? "the coordinator runs an earlier release." : e.getMessage() + "."));
            return List.of();
        }
        List<TopReport.Attempts> programs = new ArrayList<>();
        for (RecentAttempts recent : all) {
            String name = programNames.get(recent.program());
            if (name == null) continue;
            for (HotSpot spot : recent.counts().spots()) {
                boolean isWanted =
                        only.isEmpty() || only.contains(Refs.shard(spot.where().object()));
                if (spot.event() == Event.OWN_QUEUE && isWanted)
                    add(spot, recent.spanMs()).programs.add(recent.program());
            }
            programs.add(new TopReport.Attempts(
                    recent.program(),
                    name,
                    round(rate(recent.counts().committed(), recent.spanMs())),
                    round(rate(recent.counts().lost(), recent.spanMs()))));
        }
        programs.sort(Comparator.comparingDouble(TopReport.Attempts::lostPerSecond)
                .thenComparingDouble(TopReport.Attempts::commitsPerSecond)
                .reversed());
        return programs;
    }

    private static double rate(long count, long spanMs) {
        return 1000.0 * count / Math.max(1, spanMs);
    }

    private static double round(double rate) {
        return Math.round(100 * rate) / 100.0;
    }

    private static List<Row> worst(Map<?, Row> rows, int most) {
        return rows.values().stream()
                .sorted(Comparator.comparingDouble(row -> -row.total))
                .limit(most)
                .toList();
    }

    /**
     * Those that change go by their reads too. However many want to write an object, only one in each round trip can, so in an overload
     * the writes of hundreds are alike.
     */
    private List<Long> busiest(boolean areChanging, int most) {
        Set<Long> changing = new HashSet<>(writes.keySet());
        for (Row row : contended.values()) if (row.of(Event.CONFLICT) > 0) changing.add(row.where.object());
        return Stream.concat(reads.keySet().stream(), writes.keySet().stream())
                .distinct()
                .filter(object -> changing.contains(object) == areChanging)
                .sorted(Comparator.comparingDouble(object -> -totalIn(reads, object) - totalIn(writes, object)))
                .limit(most)
                .toList();
    }

    private static double totalIn(Map<Long, Row> rows, long object) {
        Row row = rows.get(object);
        return row == null ? 0 : row.total;
    }

    private int typeOf(long object) {
        return types.getOrDefault(object, Culprit.NO_TYPE);
    }

    private TopReport.Busy busy(long object, TypeNames names, NamedMaps maps) {
        NamedMaps.Tree tree = maps.treeOf(object, typeOf(object));
        return new TopReport.Busy(
                Refs.format(object),
                names.type(typeOf(object)),
                tree.map(),
                tree.index(),
                round(totalIn(reads, object)),
                round(totalIn(writes, object)),
                programsOf(reads.get(object)),
                programsOf(writes.get(object)));
    }

    private TopReport.Contended contention(Row row, TypeNames names, NamedMaps maps) {
        Culprit at =
                new Culprit(row.where.object(), typeOf(row.where.object()), row.where.part(), row.where.field(), false);
        boolean isRoot = at.part() == Culprit.Part.ROOT;
        NamedMaps.Tree tree = maps.treeOf(at.object(), at.type());
        String key = isRoot ? new String(row.key, StandardCharsets.UTF_8) : tree.textOf(row.key);
        return new TopReport.Contended(
                isRoot ? "" : Refs.format(at.object()),
                isRoot ? "named root" : names.type(at.type()),
                tree.map(),
                tree.index(),
                names.field(at),
                key != null
                        ? key
                        : row.key.length == 0 ? "" : "0x" + HexFormat.of().formatHex(row.key),
                row.wasReadWhole,
                round(row.of(Event.CONFLICT)),
                round(row.of(Event.LOCK_WAIT)),
                round(row.of(Event.QUEUE) + row.of(Event.OWN_QUEUE)),
                programsOf(row));
    }

    private List<TopReport.Program> programsOf(@Nullable Row row) {
        if (row == null) return List.of();
        return row.programs.stream()
                .map(id -> new TopReport.Program(id, programNames.getOrDefault(id, "")))
                .toList();
    }
}
