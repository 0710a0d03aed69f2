package io.driftwood.directory.status;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.directory.AdminRequest;
import io.driftwood.directory.AttemptTotals;
import io.driftwood.directory.CycleCounts;
import io.driftwood.directory.DirectorySettings;
import io.driftwood.directory.NodeLiveness;
import io.driftwood.platform.Link;
import io.driftwood.platform.Loop;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.CycleStatus;
import io.driftwood.wire.OutageBoundary;
import io.driftwood.wire.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StatusServiceTest {
    private final ArrayDeque<Runnable> later = new ArrayDeque<>();
    private final List<Long> cyclesAnswered = new ArrayList<>();
    private final StatusService service = new StatusService(new HandLoop(), this::snapshot);
    private List<ClusterStatus.Program> programs = List.of();
    private long cycle;
    private int snapshots;

    @Test
    void thoseWhoAskMeanwhileShareTheNextStatusAndNeverGetAnEarlierOne() {
        for (cycle = 1; cycle <= 3; cycle++) ask();
        settle();
        assertEquals(List.of(1L, 4L, 4L), cyclesAnswered);
        assertEquals(2, snapshots);
    }

    @Test
    void aCoordinatorThatHasStoppedTakesNoMoreOutlooks() {
        ask();
        ask();
        service.stop();
        settle();
        assertEquals(1, snapshots);
    }

    @Test
    void largeAnswersAreSpreadOverTurns() {
        programs = Collections.nCopies(10_000, new ClusterStatus.Program(1, "x".repeat(80), 1, 1, 0, 0, 0, 9));
        for (int i = 0; i < 20; i++) ask();
        while (!later.isEmpty()) {
            int before = cyclesAnswered.size();
            later.remove().run();
            assertTrue(cyclesAnswered.size() <= before + 1);
        }
        assertEquals(20, cyclesAnswered.size());
    }

    @Test
    void programsCannotTakeAnOperatorsPlace() {
        for (int i = 0; i < 10_000; i++) ask();
        settle();
        int most = cyclesAnswered.size();
        for (int i = 0; i < 10_000; i++) ask();
        ask(Link.Role.OPERATOR);
        settle();
        assertEquals(2 * most + 1, cyclesAnswered.size());
    }

    private void ask() {
        ask(Link.Role.PROGRAM);
    }

    private void ask(Link.Role role) {
        service.handle(new AdminRequest(new Asker(role), 1, AdminCommand.STATUS, List.of(), null));
    }

    private void settle() {
        while (!later.isEmpty()) later.remove().run();
    }

    private StatusSnapshot snapshot() {
        snapshots++;
        var settings = DirectorySettings.DEFAULT;
        var idle = new CycleStatus(cycle, "IDLE", 0, new int[0], new int[0], OutageBoundary.NONE, 0);
        NodeLiveness liveness = NodeLiveness.of(ClusterMap.EMPTY, List.of(), settings);
        return new StatusSnapshot(
                1,
                ClusterMap.EMPTY,
                liveness,
                settings,
                false,
                CycleCounts.NONE,
                idle,
                CycleProgress.NONE,
                List.of(),
                programs,
                false,
                AttemptTotals.NONE);
    }

    private final class HandLoop implements Loop {
        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public void schedule(long delayNs, Runnable task) {
            later.add(task);
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }
    }

    private final class Asker implements Link {
        /** The type, group, id, success and length. */
        private static final int ANSWER_HEADER_BYTES = 16;

        private final Role role;

        Asker(Role role) {
            this.role = role;
        }

        @Override
        public Role role() {
            return role;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            Reader status = Reader.of(Arrays.copyOfRange(frame, offset + ANSWER_HEADER_BYTES, offset + length));
            return cyclesAnswered.add(ClusterStatus.read(status).cycle().cycle());
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public int queuedBytes() {
            return 0;
        }
    }
}
