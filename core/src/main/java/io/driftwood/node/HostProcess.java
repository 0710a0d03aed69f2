package io.driftwood.node;

import io.driftwood.platform.Actor;
import io.driftwood.platform.Loop;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.storage.Disk;
import io.driftwood.wire.ProcessStats;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What only the process around a node can tell it. Called on the loop at each heartbeat, so it must not block. */
@FunctionalInterface
public interface HostProcess {
    HostProcess NONE = () -> ProcessStats.NONE;

    enum Restart {
        KEEPING_DATA,
        /** All its files but those of the {@link io.driftwood.salvage.SalvageRecord} are first moved to where no node uses them. */
        SETTING_DATA_ASIDE
    }

    /**
     * One more loop of the node's.
     *
     * @param disk the node's directory, with completions that come on this loop
     * @param begin has the loop's own thread run the actor. Until then the main loop may use the loop and the disk as its own
     */
    record AddedLoop(Loop loop, Disk disk, Consumer<Actor> begin) {}

    ProcessStats stats();

    /** Its build's. A simulated host has always the same, so that a run depends on nothing but its seed and the code. */
    default String version() {
        return "simulated";
    }

    /** Called only while the node is being made. */
    default AddedLoop addLoop() {
        throw new UnsupportedOperationException("this host runs nodes of one loop");
    }

    /** Ends the node in a moment, and starts another on the same disk. If a host can't, the node waits in silence until somebody does. */
    default void restart(Restart how) {}

    /** M1: what the node's buffers are counted in, together with those of its sockets. */
    default MemoryBudget budget() {
        return new MemoryBudget();
    }

    /** Called only while the node is being made. */
    default AnchorStore anchors() {
        return AnchorStore.NONE;
    }

    /** F5: whether the disk shows that it is a copy, so that the node will be given {@link ServerNode#startOnCopy}. */
    default boolean isOnCopy() {
        return false;
    }

    static HostProcess unmeasured(
            MemoryBudget budget, Consumer<Restart> restart, Supplier<AddedLoop> loops, AnchorStore anchors) {
        return new HostProcess() {
            @Override
            public AnchorStore anchors() {
                return anchors;
            }

            @Override
            public AddedLoop addLoop() {
                return loops.get();
            }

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
