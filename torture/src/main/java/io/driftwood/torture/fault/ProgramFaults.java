package io.driftwood.torture.fault;

import io.driftwood.torture.check.LeaseCheck;
import io.driftwood.torture.record.Clock;
import io.driftwood.wire.Verb;
import java.util.List;

/** Faults of a program, which is in the middle of every kind of call when it is struck. */
final class ProgramFaults {
    private static final int PAST_LEASE_MS = (int) LeaseCheck.LEASE_MS + 3_000;

    private ProgramFaults() {}

    static void pause(Strike strike) {
        pause(strike, NodeFaults.PAUSE_MS);
    }

    /** It wakes with handles and half-sent writes that the cluster has given up on. */
    static void pausePastLease(Strike strike) {
        pause(strike, PAST_LEASE_MS);
    }

    private static void pause(Strike strike, int ms) {
        strike.program().pause();
        Clock.sleepMs(ms);
        strike.program().resume();
    }

    static void kill(Strike strike) {
        strike.program().replace();
    }

    /** Unlike one whose lease runs out, it is connected and writing at the instant when it loses all that it holds. */
    static void evict(Strike strike) {
        strike.watcher().last().programs().stream()
                .filter(listed -> listed.name().equals(strike.program().name()))
                .forEach(listed -> Recovery.command(
                        strike.watcher(), strike.recorder(), Verb.EVICT, Integer.toString(listed.id())));
    }

    static void cut(Strike strike) {
        boolean pastLease = strike.random().nextInt(3) == 0;
        if (pastLease) strike.details().add("past its lease");
        NetworkFaults.during(
                strike,
                NetworkFaults.between(
                        List.of(strike.program().name()), strike.nodeNames(), NetworkFaults.cutOf(strike)),
                () -> Clock.sleepMs(pastLease ? PAST_LEASE_MS : strike.random().nextInt(1_000, 8_000)));
    }
}
