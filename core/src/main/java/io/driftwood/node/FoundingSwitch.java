package io.driftwood.node;

import io.driftwood.founding.FoundingPlan;
import io.driftwood.storage.Storage;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the plan that a node has found on its disk. Each write is durable before the next begins, and the node neither hears
 * nor says anything until the last is. So after a crash it either begins again, or is simply a node of the new cluster.
 */
final class FoundingSwitch {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingSwitch.class);

    private FoundingSwitch() {}

    /**
     * @param isRepeated F9: whether the node has run in that cluster since this disk was made, so that its logs are old ones
     * @param accepted run once the disk need no longer say that it is a copy
     * @param done run when the node may start its groups
     */
    static void run(NodeContext self, FoundingPlan plan, boolean isRepeated, Runnable accepted, Runnable done) {
        Storage storage = self.storage;
        Runnable finish = () -> {
            accepted.run();
            FoundingPlan.erase(storage, done);
        };
        if (isDone(storage, plan)) {
            finish.run();
            return;
        }
        LOG.info("This node takes part in founding the cluster '{}'", plan.name());
        int node = self.id();
        Consumer<Storage> mark = isRepeated ? log -> Anchor.markAsOld(log, self.incarnation) : _ -> {};
        self.loops.awaitAll(
                (each, durable) -> each.prepareFor(plan, node, mark, durable),
                () -> CommitWitness.erase(storage, () -> self.save(plan.identity(), finish)));
    }

    /** Whether the logs are the new cluster's already. They may have grown, if the plan was only saved a second time. */
    static boolean isDone(Storage storage, FoundingPlan plan) {
        SavedCluster saved = SavedCluster.load(storage);
        return saved != null && saved.identity().map().cluster() == plan.map().cluster();
    }
}
