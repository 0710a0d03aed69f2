package io.driftwood.node;

import io.driftwood.platform.MemoryBudget;
import io.driftwood.wire.ProcessStats;
import java.util.function.Consumer;

/** What only the process around a node can tell it. Called on the loop at each heartbeat, so it must not block. */
@FunctionalInterface
public interface HostProcess {
    HostProcess NONE = () -> ProcessStats.NONE;

    enum Restart {
        KEEPING_DATA,
        /** All its files but those of the {@link io.driftwood.salvage.SalvageRecord} are first moved to where no node uses them. */
        SETTING_DATA_ASIDE
    }

    ProcessStats stats();

    /** Ends the node in a moment, and starts another on the same disk. If a host can't, the node waits in silence until somebody does. */
    default void restart(Restart how) {}

    /** M1: what the node's buffers are counted in, together with those of its sockets. */
    default MemoryBudget budget() {
        return new MemoryBudget();
    }

    static HostProcess unmeasured(MemoryBudget budget, Consumer<Restart> restart) {
        return new HostProcess() {
            @Override
            public void restart(Restart how) {
                restart.accept(how);
            }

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
