package io.driftwood.torture.fault;

import io.driftwood.torture.hostile.HostileClient;
import io.driftwood.torture.load.LargeObject;
import io.driftwood.torture.machine.IoErrors;
import io.driftwood.torture.machine.NodeProcess;
import io.driftwood.torture.machine.Testbed;
import java.util.Locale;
import java.util.Optional;

/** Every kind of fault. Each one undoes itself before it returns, as far as it can be undone. */
public enum Fault {
    KILL(Target.NODE),
    REBOOT(Target.NODE),
    CLEAN_RESTART(Target.NODE),
    PAUSE(Target.NODE),
    SLOW_NODE(Target.NODE),
    CLOCK_STEP(Target.NODE),
    POWER_CUT(Target.NODE),
    SLOW_DISK(Target.NODE),
    FULL_DISK(Target.NODE),
    EMPTY_DISK(Target.DISK),
    OLD_DISK(Target.DISK),
    OLD_DISK_BEHIND_CUT(Target.DISK),
    OLD_DISKS_ALL(Target.DISK_AND_ALL_NODES),
    DAMAGED_DISK(Target.DISK),
    GONE_FOR_GOOD(Target.DISK),
    GONE_AND_RESTART(Target.DISK_AND_ALL_NODES),
    GROW(Target.SIZE),
    SHRINK(Target.SIZE),
    KILL_SHARD(Target.ALL_NODES),
    KILL_ALL(Target.ALL_NODES),
    STOP_ALL(Target.ALL_NODES),
    POWER_CUT_ALL(Target.ALL_NODES),
    CUT(Target.NETWORK),
    CUT_FROM_NODES(Target.NETWORK),
    ONE_WAY_CUT(Target.NETWORK),
    PARTIAL_CUT(Target.NETWORK),
    SPLIT(Target.NETWORK),
    DELAY(Target.NETWORK),
    LOSS(Target.NETWORK),
    PAUSE_PROGRAM(Target.PROGRAM),
    PAUSE_PROGRAM_PAST_LEASE(Target.PROGRAM),
    KILL_PROGRAM(Target.PROGRAM),
    EVICT_PROGRAM(Target.PROGRAM),
    CUT_PROGRAM(Target.PROGRAM),
    OPEN_ERRORS_AT_START(Target.ALL_NODES),
    READ_ERRORS_AT_START(Target.ALL_NODES),
    OPEN_ERRORS_IN_REPAIR(Target.DISK_AND_ALL_NODES),
    READ_ERRORS_IN_REPAIR(Target.DISK_AND_ALL_NODES),
    POISON_REQUEST(Target.HOSTILE_CLIENT),
    MALFORMED_REQUESTS(Target.HOSTILE_CLIENT),
    LARGE_WRITES(Target.HOSTILE_CLIENT),
    LARGE_READS(Target.HOSTILE_CLIENT),
    STRANGERS(Target.HOSTILE_CLIENT),
    PARTIAL_FRAMES(Target.HOSTILE_CLIENT),
    GARBAGE_FRAMES(Target.HOSTILE_CLIENT);

    /** What a fault must have to itself while it lasts. */
    enum Target {
        NODE,
        /** A node, and the one disk that the cluster can afford to lose until it is whole again. */
        DISK,
        ALL_NODES,
        DISK_AND_ALL_NODES,
        /** A node, and the number of nodes. A drained node holds nothing, so no disk is at risk. */
        SIZE,
        PROGRAM,
        /** A node, and the hostile client, of which there is one. */
        HOSTILE_CLIENT,
        /** Nothing, though it centres on a node. */
        NETWORK
    }

    final Target target;

    Fault(Target target) {
        this.target = target;
    }

    void inflict(FaultContext context) {
        switch (this) {
            case KILL -> NodeFaults.kill(context);
            case REBOOT -> NodeFaults.reboot(context);
            case CLEAN_RESTART -> NodeFaults.cleanRestart(context);
            case PAUSE -> NodeFaults.pause(context);
            case SLOW_NODE -> NodeFaults.slow(context);
            case CLOCK_STEP -> NodeFaults.clockStep(context);
            case POWER_CUT -> NodeFaults.powerCut(context);
            case SLOW_DISK -> NodeFaults.slowDisk(context);
            case FULL_DISK -> NodeFaults.fullDisk(context);
            case EMPTY_DISK -> NodeFaults.emptyDisk(context);
            case OLD_DISK -> NodeFaults.oldDisk(context);
            case OLD_DISK_BEHIND_CUT -> NodeFaults.oldDiskBehindCut(context);
            case OLD_DISKS_ALL -> NodeFaults.oldDisksAll(context);
            case DAMAGED_DISK -> NodeFaults.damagedDisk(context);
            case GONE_FOR_GOOD -> NodeFaults.goneForGood(context);
            case GONE_AND_RESTART -> NodeFaults.goneAndRestart(context);
            case GROW -> ResizeFaults.grow(context);
            case SHRINK -> ResizeFaults.shrink(context);
            case KILL_SHARD -> NodeFaults.killShard(context);
            case KILL_ALL -> NodeFaults.killAll(context);
            case STOP_ALL -> NodeFaults.stopAll(context);
            case POWER_CUT_ALL -> NodeFaults.powerCutAll(context);
            case CUT -> NetworkFaults.cut(context);
            case CUT_FROM_NODES -> NetworkFaults.cutFromNodes(context);
            case ONE_WAY_CUT -> NetworkFaults.oneWayCut(context);
            case PARTIAL_CUT -> NetworkFaults.partialCut(context);
            case SPLIT -> NetworkFaults.split(context);
            case DELAY -> NetworkFaults.delay(context);
            case LOSS -> NetworkFaults.loss(context);
            case PAUSE_PROGRAM -> ProgramFaults.pause(context);
            case PAUSE_PROGRAM_PAST_LEASE -> ProgramFaults.pausePastLease(context);
            case KILL_PROGRAM -> ProgramFaults.kill(context);
            case EVICT_PROGRAM -> ProgramFaults.evict(context);
            case CUT_PROGRAM -> ProgramFaults.cut(context);
            case OPEN_ERRORS_AT_START -> IoFaults.openErrorsAtStart(context);
            case READ_ERRORS_AT_START -> IoFaults.readErrorsAtStart(context);
            case OPEN_ERRORS_IN_REPAIR -> IoFaults.inRepair(context, NodeProcess::failOpens);
            case READ_ERRORS_IN_REPAIR -> IoFaults.inRepair(context, NodeProcess::failReads);
            case POISON_REQUEST -> ClientFaults.onShard(context, word(), (client, _) -> client.poison());
            case MALFORMED_REQUESTS -> ClientFaults.onShard(context, word(), (client, _) -> client.malformedRequests());
            case LARGE_WRITES ->
                ClientFaults.onShard(context, word(), (client, id) -> client.largeWrites(id, LargeObject.BYTES));
            case LARGE_READS -> ClientFaults.onShard(context, word(), HostileClient::largeReads);
            case STRANGERS -> ClientFaults.onNode(context, word(), HostileClient::strangers);
            case PARTIAL_FRAMES -> ClientFaults.onNode(context, word(), HostileClient::partialFrames);
            case GARBAGE_FRAMES -> ClientFaults.onNode(context, word(), HostileClient::garbage);
        }
    }

    boolean losesDisk() {
        return target == Target.DISK || target == Target.DISK_AND_ALL_NODES;
    }

    boolean destroysNode() {
        return this == GONE_FOR_GOOD || this == GONE_AND_RESTART;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Why this machine can't do it, if it can't. */
    public Optional<String> obstacle(Testbed testbed) {
        boolean needsMount = this == POWER_CUT || this == POWER_CUT_ALL || this == SLOW_DISK;
        if (needsMount && !testbed.nodes().stream().allMatch(node -> node.disk().isMounted()))
            return Optional.of("it needs the right to mount loop devices");
        if (this == CLOCK_STEP && NodeProcess.clockLibrary().isEmpty()) return Optional.of("it needs libfaketime");
        if ((this == READ_ERRORS_AT_START || this == READ_ERRORS_IN_REPAIR) && !IoErrors.canFailReads())
            return Optional.of("it needs strace, and the right to attach it");
        if (destroysNode() && testbed.nodes().size() < 4) return Optional.of("it needs four nodes");
        return Optional.empty();
    }
}
