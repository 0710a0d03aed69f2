package io.driftwood.raft.recovery;

import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.message.RecoveryReport;
import io.driftwood.raft.message.Testimony;
import io.driftwood.raft.message.Testimony.Voucher;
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
 *   <li>One that has restarted is proved if the named identity said farewell, and every node that has stayed vouches for
 *       its successor. The sponsor must be among those. Otherwise two members that are cut off from each other could
 *       each go on with a successor, of which the second is on a snapshot.
 * </ol>
 *
 * @param testimonies by node, each from the identity that made that node's report
 * @param configurations as in {@link LostCopies}
 */
record ProvenCopies(Map<Integer, Testimony> testimonies, List<Configuration> configurations) {
    List<Integer> among(Collection<RecoveryReport> reports) {
        List<Integer> whole = reports.stream()
                .filter(RecoveryReport::isWhole)
                .map(RecoveryReport::node)
                .toList();
        List<Integer> stayed = whole.stream()
                .filter(node -> namesOnly(node, of(node).selves()::contains))
                .toList();
        return whole.stream()
                .filter(node -> stayed.contains(node) || isVouchedFor(node, stayed))
                .toList();
    }

    private boolean isVouchedFor(int node, List<Integer> stayed) {
        return stayed.stream().allMatch(other -> vouchers(other, node).findAny().isPresent())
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
