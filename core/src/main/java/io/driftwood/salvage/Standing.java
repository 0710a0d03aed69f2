package io.driftwood.salvage;

import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterMap.NodeEntry;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a node stands, in answer to any {@link SalvageOrder}. All that it says of a salvage is on its disk.
 *
 * @param map its latest, which is empty if it is in no cluster
 * @param isFrozen it has started since it was frozen, so that its reports are of what a restart finds
 * @param planned the cluster for which it has saved a plan, or null
 * @param planNodes the addresses of the nodes that the plan needs
 * @param reports those of its members, by group
 * @param witnessed how far it knows any group to have committed (F6)
 */
public record Standing(
        NodeEntry node,
        ClusterMap map,
        Succession succession,
        long ballot,
        boolean isFrozen,
        @Nullable Succession planned,
        List<String> planNodes,
        SortedMap<Integer, RecoveryReport> reports,
        SortedMap<Integer, LogPosition> witnessed) {

    public static Standing of(
            NodeEntry node,
            ClusterMap map,
            SalvageRecord record,
            SortedMap<Integer, RecoveryReport> reports,
            SortedMap<Integer, LogPosition> witnessed) {
        SalvageRecord.Planned planned = record.stage() instanceof SalvageRecord.Planned saved ? saved : null;
        return new Standing(
                node,
                map,
                record.succession(),
                record.ballot(),
                !(record.stage() instanceof SalvageRecord.Running),
                planned == null ? null : planned.successor(),
                planned == null
                        ? List.of()
                        : planned.plan().map().nodes().stream()
                                .map(NodeEntry::address)
                                .toList(),
                reports,
                witnessed);
    }

    String address() {
        return node.address();
    }

    long cluster() {
        return map.cluster();
    }

    boolean hasPlanFor(long successor) {
        return planned != null && planned.cluster() == successor;
    }

    public void write(Writer out) {
        node.write(out);
        map.write(out);
        succession.write(out);
        out.i64(ballot).bool(isFrozen).bool(planned != null);
        if (planned != null) planned.write(out);
        out.list(planNodes, (address, to) -> to.string(address));
        out.list(reports.entrySet(), (each, to) -> {
            each.getValue().from().write(to.u16(each.getKey()));
            each.getValue().write(to.i64(each.getValue().term()));
        });
        out.list(witnessed.entrySet(), (each, to) -> each.getValue().write(to.u16(each.getKey())));
    }

    public static Standing read(Reader in) {
        return new Standing(
                NodeEntry.read(in),
                ClusterMap.read(in),
                Succession.read(in),
                in.i64(),
                in.bool(),
                in.bool() ? Succession.read(in) : null,
                in.list(Reader::string),
                byGroup(in, from -> RecoveryReport.read(Identity.read(from), from.i64(), from)),
                byGroup(in, LogPosition::read));
    }

    private static <T> SortedMap<Integer, T> byGroup(Reader in, Function<Reader, T> read) {
        SortedMap<Integer, T> all = new TreeMap<>();
        in.list(from -> Map.entry(from.u16(), read.apply(from)))
                .forEach(each -> all.put(each.getKey(), each.getValue()));
        return all;
    }
}
