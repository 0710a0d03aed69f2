package io.driftwood.salvage;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import java.util.List;
import java.util.stream.Stream;

/**
 * The clusters that one was salvaged from. A node keeps this beside its data, so that it can start while its settings still
 * give a former name, and can tell a node that was left behind what has become of its cluster.
 *
 * @param cluster the present id, or 0 on a node that is in no cluster yet
 */
public record Succession(long cluster, String name, List<Long> formerIds, List<String> formerNames) {
    public static Succession first(long cluster, String name) {
        return new Succession(cluster, name, List.of(), List.of());
    }

    /** @param abandoned the ids in earlier plans. A node that is left out now may have switched to one of those */
    Succession next(FoundingPlan plan, Stream<Long> abandoned) {
        return new Succession(
                plan.map().cluster(),
                plan.name(),
                Stream.of(formerIds.stream(), Stream.of(cluster), abandoned)
                        .flatMap(ids -> ids)
                        .distinct()
                        .toList(),
                // A founding that could not end is made again under its own name.
                Stream.concat(formerNames.stream(), Stream.of(name))
                        .filter(each -> !each.equals(plan.name()))
                        .toList());
    }

    /** Whether it has taken the place of that cluster. A node that has no id yet is known by the name that it is set up for. */
    public boolean replaces(long otherCluster, String otherName) {
        return otherCluster == 0 ? formerNames.contains(otherName) : formerIds.contains(otherCluster);
    }

    public void write(Writer out) {
        out.i64(cluster).string(name).list(formerIds, (id, to) -> to.i64(id));
        out.list(formerNames, (each, to) -> to.string(each));
    }

    public static Succession read(Reader in) {
        return new Succession(in.i64(), in.string(), in.list(Reader::i64), in.list(Reader::string));
    }
}
