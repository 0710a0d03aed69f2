package io.driftwood.admin;

import io.driftwood.client.Operator;
import io.driftwood.client.TypeNames;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.activity.ShardUsage;
import io.driftwood.wire.activity.TypeUsage;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What {@code driftwood du} finds. It prints as JSON just as it is declared. Sizes are those of one copy, as they count against a shard's limit. */
public record UsageReport(
        long objects, long bytes, List<OfType> types, List<OfShard> shards, List<MissingShards> missing) {
    private static final String OVERHEAD = "(overhead)";

    public record OfType(String type, long objects, long bytes) {
        OfType plus(OfType more) {
            return new OfType(type, objects + more.objects, bytes + more.bytes);
        }
    }

    /** @param node its leader */
    public record OfShard(int shard, int node, long objects, long bytes, List<OfType> types) {}

    /** @param only the shards to scan, or none for all */
    public static UsageReport take(Operator operator, Supplier<TypeNames> types, List<Integer> only)
            throws InterruptedException {
        var findings = new ShardSurvey(operator, AdminCommand.USAGE, Duration.ZERO).run(only, ShardUsage::read);
        TypeNames names = findings.answers().isEmpty() ? TypeNames.NONE : types.get();
        List<OfShard> shards = findings.answers().stream()
                .map(answer -> ofShard(answer, names))
                .toList();
        return new UsageReport(
                shards.stream().mapToLong(OfShard::objects).sum(),
                shards.stream().mapToLong(OfShard::bytes).sum(),
                summed(shards.stream().flatMap(shard -> shard.types.stream())),
                shards,
                findings.missing());
    }

    private static OfShard ofShard(ShardSurvey.Answer<ShardUsage> answer, TypeNames names) {
        ShardUsage usage = answer.value();
        List<OfType> types = summed(Stream.concat(
                usage.types().stream().map(each -> new OfType(names.type(each.type()), each.objects(), each.bytes())),
                Stream.of(new OfType(OVERHEAD, 0, usage.overheadBytes())).filter(each -> each.bytes > 0)));
        return new OfShard(
                answer.shard(),
                answer.node(),
                usage.types().stream().mapToLong(TypeUsage::objects).sum(),
                types.stream().mapToLong(OfType::bytes).sum(),
                types);
    }

    /** By name, since a record may have several numbers after a salvage. The largest come first. */
    private static List<OfType> summed(Stream<OfType> parts) {
        Map<String, OfType> byName = new LinkedHashMap<>();
        parts.forEach(part -> byName.merge(part.type, part, OfType::plus));
        return byName.values().stream()
                .sorted(Comparator.comparingLong(OfType::bytes).reversed().thenComparing(OfType::type))
                .toList();
    }

    public String text() {
        var byType = new Table("TYPE", "OBJECTS", "BYTES", "EACH", "SHARE");
        for (OfType each : types)
            byType.row(
                    each.type,
                    Units.count(each.objects),
                    Units.bytes(each.bytes),
                    each.objects == 0 ? "-" : Units.bytes(each.bytes / each.objects),
                    percent(each.bytes, bytes));
        var byShard = new Table("SHARD", "LEADER", "OBJECTS", "BYTES", "SHARE", "LARGEST TYPE");
        for (OfShard each : shards)
            byShard.row(
                    each.shard,
                    "node " + each.node,
                    Units.count(each.objects),
                    Units.bytes(each.bytes),
                    percent(each.bytes, bytes),
                    each.types.isEmpty()
                            ? "-"
                            : each.types.getFirst().type + ", " + percent(each.types.getFirst().bytes, each.bytes));
        return byType + "\n" + byShard + "\n" + Units.count(objects, "object") + " take " + Units.bytes(bytes) + " on "
                + Units.count(shards.size(), "shard")
                + ", in each of their copies. That includes garbage that has yet to be collected.\n";
    }

    private static String percent(long part, long whole) {
        return Math.round(100.0 * part / Math.max(1, whole)) + "%";
    }
}
