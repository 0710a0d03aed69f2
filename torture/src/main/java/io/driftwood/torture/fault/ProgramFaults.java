package io.driftwood.torture.fault;

import io.driftwood.torture.check.LeaseCheck;
import io.driftwood.torture.record.Clock;
import io.driftwood.wire.AdminCommand;
import java.util.List;

/** Faults of a program, which is in the middle of every kind of call when it is struck. */
final class ProgramFaults {
    private static final int PAST_LEASE_MS = (int) LeaseCheck.LEASE_MS + 3_000;

    private ProgramFaults() {}

    static void pause(FaultContext context) {
        pause(context, NodeFaults.PAUSE_MS);
    }

    /** It wakes with handles and half-sent writes that the cluster has given up on. */
    static void pausePastLease(FaultContext context) {
        pause(context, PAST_LEASE_MS);
    }

    private static void pause(FaultContext context, int ms) {
        context.program().pause();
        Clock.sleepMs(ms);
        context.program().resume();
    }

    static void kill(FaultContext context) {
        context.program().replace();
    }

    /** Unlike one whose lease runs out, it is connected and writing at the instant when it loses all that it holds. */
    static void evict(FaultContext context) {
        context.poller().last().programs().stream()
                .filter(listed -> listed.name().equals(context.program().name()))
                .forEach(listed -> ClusterRepair.command(
                        context.poller(), context.recorder(), AdminCommand.EVICT, Integer.toString(listed.id())));
    }

    static void cut(FaultContext context) {
        boolean pastLease = context.random().nextInt(3) == 0;
        if (pastLease) context.details().add("past its lease");
        NetworkFaults.during(
                context,
                NetworkFaults.between(
                        List.of(context.program().name()), context.nodeNames(), NetworkFaults.cutOf(context)),
                () -> Clock.sleepMs(pastLease ? PAST_LEASE_MS : context.random().nextInt(1_000, 8_000)));
    }
}
