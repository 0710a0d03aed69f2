package io.driftwood.admin;

import io.driftwood.salvage.Standing;
import io.driftwood.salvage.Succession;
import io.driftwood.transport.Address;
import io.driftwood.transport.SeedList;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps a salvage to the cluster that the operator has named. Frozen nodes give the client no map to choose by, so this goes by their
 * standings. A former name will do, since a salvage that was interrupted is run again as it was typed.
 */
final class SalvagedSeeds {
    private final List<String> seeds;
    private String wanted;
    private boolean isFound;

    SalvagedSeeds(SeedList given) {
        seeds = given.addresses();
        wanted = given.cluster();
    }

    /**
     * Takes out the answers of the seeds that are of other clusters. The seeds are asked first, and other nodes only if this cluster lists them.
     *
     * @throws CommandException if the first seeds to answer do not show the cluster that is meant
     */
    void dropStrays(Map<String, Standing> answers) {
        if (isFound || answers.isEmpty()) return;
        List<Standing> all = List.copyOf(answers.values());
        if (wanted.isEmpty()) wanted = nameOnLoopback(all);
        answers.entrySet()
                .removeIf(each -> seeds.contains(each.getKey())
                        && !isWanted(each.getValue().succession()));
        isFound = seeds.stream().anyMatch(answers::containsKey);
        if (!isFound)
            throw new CommandException(
                    "no seed that answers is of the cluster '" + wanted + "'. They are of " + names(all));
    }

    String wanted() {
        return wanted;
    }

    private boolean isWanted(Succession its) {
        return Stream.of(List.of(its.name(), its.cluster()), its.formerNames(), its.formerIds())
                .flatMap(List::stream)
                .anyMatch(known -> known.toString().equals(wanted));
    }

    private String nameOnLoopback(List<Standing> answers) {
        List<InetSocketAddress> places =
                seeds.stream().map(SalvagedSeeds::place).toList();
        List<String> names = names(answers.stream()
                .filter(each -> each.map().cluster() == 0
                        || each.map().nodes().stream()
                                .map(node -> place(node.address()))
                                .toList()
                                .containsAll(places))
                .toList());
        boolean areOnLoopback = places.stream()
                .allMatch(at -> !at.isUnresolved() && at.getAddress().isLoopbackAddress());
        if (areOnLoopback && names.size() == 1) return names.getFirst();
        throw new CommandException("the cluster to salvage must be named, as in --seeds NAME@" + String.join(",", seeds)
                + ". The seeds that answer are of " + names(answers));
    }

    private static InetSocketAddress place(String address) {
        return Address.parse(address).resolve();
    }

    private static List<String> names(List<Standing> answers) {
        return answers.stream().map(each -> each.succession().name()).distinct().toList();
    }
}
