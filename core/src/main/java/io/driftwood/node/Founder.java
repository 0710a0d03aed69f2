package io.driftwood.node;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.ClusterIdentity;
import io.driftwood.node.MembershipMessage.Unformed;
import io.driftwood.wire.FoundingStatus;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A seed's own part in founding a cluster: the operator's order (F1), and the id that it has saved (F2). */
final class Founder {
    private static final Logger LOG = LoggerFactory.getLogger(Founder.class);

    private final NodeContext self;
    private final LongSupplier directoryTerm;
    private final Runnable changed;
    private boolean ordered;
    private boolean saving;

    /** @param changed run when this seed has something new to report */
    Founder(NodeContext self, LongSupplier directoryTerm, Runnable changed) {
        this.self = self;
        this.directoryTerm = directoryTerm;
        this.changed = changed;
    }

    /** @param formerNames those from before a salvage, which whoever started this node may still know it by */
    void handle(AdminRequest request, List<String> formerNames) {
        String name = self.settings.cluster();
        boolean isFormerName = !request.isForced() && formerNames.contains(request.argument(0));
        if (!request.argument(0).equals(name) && !isFormerName) {
            request.refuse("The node at " + self.settings.address() + " is set up for the cluster '" + name + "', not '"
                    + request.argument(0) + "'.");
            return;
        }
        if (request.isForced()) order();
        boolean isMember = !self.identity().isNone();
        boolean isFounder = isMember && ordered && self.map().cluster() == self.founding;
        String objection = isMember ? "" : self.bootstrap.objection();
        request.answer(new FoundingStatus(isMember, isFounder, self.settings.seeds(), objection)::write);
    }

    void order() {
        if (ordered || !self.identity().isNone() || self.bootstrap.id() == 0) return;
        LOG.info("An operator has ordered the cluster '{}' to be founded", self.settings.cluster());
        ordered = true;
        tellSeeds();
    }

    Bootstrap.SeedReport report() {
        return self.asSeed(directoryTerm.getAsLong(), ordered);
    }

    /** Returns whether this seed has the id that it should, as far as it can tell, on its disk. */
    boolean saveClusterId() {
        if (saving) return false;
        self.bootstrap.heard(report());
        long id = self.bootstrap.chooseClusterId(self.loop.random());
        if (id == 0 || id == self.founding) return true;
        saving = true;
        new SavedCluster(self.settings.address(), self.settings.cluster(), id, ClusterIdentity.NONE)
                .save(self.storage, () -> {
                    saving = false;
                    self.founding = id;
                    if (self.identity().isNone()) tellSeeds();
                });
        return false;
    }

    private void tellSeeds() {
        for (Bootstrap.SeedReport seed : self.bootstrap.others())
            self.network.link(seed.node().address()).send(new Unformed(seed.incarnation(), report()).frame());
        changed.run();
    }

    /**
     * F2: whether this node, which has no map, may take that cluster's. A log that was begun for another has the same
     * first terms and indexes as the cluster's own, so replication would take the two for one.
     */
    boolean mayJoin(long cluster) {
        return self.founding == 0 || self.founding == cluster || (self.id() == 0 && report().blank());
    }
}
