package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.config.Terms;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.message.Pledge;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.raft.message.Testimony;
import io.driftwood.raft.message.Testimony.Voucher;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * R10. The nodes whose copies are proved not to be old, so that no operator need say so.
 *
 * <ol>
 *   <li>A node has <em>stayed</em> if the identities that the configurations name on it are its process's own.
 *   <li>One that has restarted is proved if the named identity said farewell, and every node that has stayed or is rejoining vouches for
 *       its successor. The sponsor must be among those. Otherwise two members that are cut off from each other could
 *       each go on with a successor, of which the second is on a snapshot.
 *   <li>R11. It is also proved if the named identity left a pledge, its sponsor is still named and is proved too, and nobody is in a later term
 *       than the best log's. A recovery since then would have raised the terms of both, and only one disk may be old.
 * </ol>
 *
 * @param testimonies by node, each from the identity that made that node's report
 * @param configurations as in {@link LostCopies}
 */
record ProvenCopies(Map<Integer, Testimony> testimonies, List<Configuration> configurations) {
    List<Integer> among(Collection<RecoveryReport> reports, LogPosition best) {
        List<Integer> whole = reports.stream()
                .filter(RecoveryReport::isWhole)
                .map(RecoveryReport::node)
                .toList();
        List<Integer> stayed = whole.stream().filter(this::hasStayed).toList();
        List<Integer> vouched = whole.stream()
                .filter(node -> !stayed.contains(node) && isVouchedFor(node, stayed, whole))
                .toList();
        List<Pledge> pledges = pledges(reports, best);
        // Each round drops the pledges whose sponsors fell in the one before.
        for (int round = pledges.size(); round > 0; round--) pledges = sponsored(pledges, stayed, vouched);
        return Stream.of(stayed, vouched, nodes(pledges)).flatMap(List::stream).toList();
    }

    /** One that is being dropped does not count. Whoever knows that to be committed would go on without asking it. */
    private boolean hasStayed(int node) {
        return namesOnly(node, of(node).selves()::contains);
    }

    /** Others may know the latest configuration to be committed, and have counted it as having stayed. */
    private boolean isRejoining(int node) {
        Identity named = configurations.getFirst().on(node);
        return configurations.getLast().on(node) != null
                && named != null
                && of(node).selves().contains(named);
    }

    private List<Pledge> pledges(Collection<RecoveryReport> reports, LogPosition best) {
        if (reports.stream().anyMatch(report -> report.term() > Terms.of(best.epoch(), best.term()))) return List.of();
        List<Pledge> kept = new ArrayList<>();
        for (RecoveryReport report : reports) {
            Pledge pledge = of(report.node()).pledge();
            if (pledge == null || !report.isWhole() || !namesOnly(report.node(), pledge.former()::equals)) continue;
            if (!pledge.end().isAfter(report.end()) && pledge.term() <= report.term()) kept.add(pledge);
        }
        return kept;
    }

    /** A sponsor that answered, has stayed and does not vouch has let the farewell lapse. */
    private List<Pledge> sponsored(List<Pledge> pledges, List<Integer> stayed, List<Integer> vouched) {
        return pledges.stream()
                .filter(pledge -> {
                    int node = pledge.sponsor().node();
                    if (stayed.contains(node))
                        return pledge.isUnanswered() && of(node).selves().contains(pledge.sponsor());
                    return (vouched.contains(node) || nodes(pledges).contains(node))
                            && namesOnly(node, pledge.sponsor()::equals);
                })
                .toList();
    }

    private static List<Integer> nodes(List<Pledge> pledges) {
        return pledges.stream().map(pledge -> pledge.former().node()).toList();
    }

    private boolean isVouchedFor(int node, List<Integer> stayed, List<Integer> whole) {
        return whole.stream()
                        .filter(other -> stayed.contains(other) || (other != node && isRejoining(other)))
                        .allMatch(other -> vouchers(other, node).findAny().isPresent())
                && stayed.stream().flatMap(other -> vouchers(other, node)).anyMatch(Voucher::isFromSponsor);
    }

    private Stream<Voucher> vouchers(int from, int node) {
        List<Identity> selves = of(node).selves();
        return of(from).vouchers().stream()
                .filter(voucher -> selves.contains(voucher.successor()))
                .filter(voucher -> namesOnly(node, named -> named.equals(voucher.former()) || selves.contains(named)));
    }

    private boolean namesOnly(int node, Predicate<Identity> known) {
        return configurations.stream().allMatch(each -> {
            Identity named = each.on(node);
            return named != null && known.test(named);
        });
    }

    private Testimony of(int node) {
        return testimonies.getOrDefault(node, Testimony.NONE);
    }
}
