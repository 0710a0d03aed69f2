package io.driftwood.system;

import io.driftwood.admin.local.ClusterPlan;

/** The same on a slow network, where the nodes pass reads on to each other (I4). */
class ListsAndChainsFarAwayTest extends ListsAndChainsTest {
    @Override
    ClusterPlan adjust(ClusterPlan plan) {
        return plan.delayMs(1);
    }
}
