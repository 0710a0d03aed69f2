package io.driftwood.node;

import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.ProcessStats;

/** What only the process around a node can tell it. Called on the loop at each heartbeat, so it must not block. */
@FunctionalInterface
public interface HostProcess {
    HostProcess NONE = () -> ProcessStats.NONE;

    ProcessStats stats();

    /** M1: what the node's buffers are counted in, together with those of its sockets. */
    default MemoryBudget budget() {
        return new MemoryBudget();
    }

    static HostProcess unmeasured(MemoryBudget budget) {
        return new HostProcess() {
            @Override
            public ProcessStats stats() {
                return ProcessStats.NONE;
            }

            @Override
            public MemoryBudget budget() {
                return budget;
            }
        };
    }
}
