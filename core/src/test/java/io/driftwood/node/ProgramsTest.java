package io.driftwood.node;

import static io.driftwood.node.TestCluster.MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.gc.ExpiredPrograms;
import io.driftwood.platform.Link.Role;
import io.driftwood.testing.Slow;
import io.driftwood.wire.AdminCommand;
import io.driftwood.wire.ClusterStatus;
import io.driftwood.wire.MalformedException;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.message.JoinMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgramsTest {
    record Joined(int id, long key) {
        Writer frame(MessageType type) {
            Writer frame = new Writer().begin(type, 0).i32(id).i64(key).i64(0);
            return type == MessageType.RENEW ? frame : frame.bool(false);
        }
    }

    static Joined join(TestCluster cluster, long nonce, long leaseMs) {
        Writer frame = new Writer()
                .begin(MessageType.JOIN, 0)
                .i64(nonce)
                .string("test")
                .i64(leaseMs);
        Reader joined = cluster.call(cluster.coordinator(), Role.PROGRAM, frame, MessageType.JOINED);
        assertEquals(nonce, joined.i64());
        return new Joined(joined.i32(), joined.i64());
    }

    private static void expect(TestCluster cluster, Writer frame, MessageType reply) {
        cluster.call(cluster.coordinator(), Role.PROGRAM, frame, reply);
    }

    @Test
    void aRepeatedJoinIsTheSameProgramEvenAfterItHasLeft() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined first = join(cluster, 77, 0);
            assertEquals(1, first.id);
            assertEquals(2, join(cluster, 78, 0).id);
            cluster.kill(cluster.coordinator());
            assertEquals(first, join(cluster, 77, 0));
            expect(cluster, first.frame(MessageType.LEAVE), MessageType.EXPIRED);
            assertEquals(first, join(cluster, 77, 0));
            assertEquals(
                    List.of(2),
                    cluster.status().programs().stream()
                            .map(ClusterStatus.Program::id)
                            .toList());
        }
    }

    @Test
    void aSilentProgramExpiresUnlessItsLeaseIsNever() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined brief = join(cluster, 1, 2000);
            Joined lasting = join(cluster, 2, -1);
            cluster.run(1500 * MS);
            expect(cluster, brief.frame(MessageType.RENEW), MessageType.RENEWED);
            cluster.run(2200 * MS);
            expect(cluster, brief.frame(MessageType.RENEW), MessageType.EXPIRED);
            expect(cluster, lasting.frame(MessageType.RENEW), MessageType.RENEWED);
            assertTrue(cluster.command(AdminCommand.EVICT, "2").ok());
            expect(cluster, lasting.frame(MessageType.RENEW), MessageType.EXPIRED);
        }
    }

    @Test
    void theCoordinatorEvictsJustThoseThatAreSilentWhenItIsAskedAndAllAtOnce() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined back = join(cluster, 1, -1);
            for (int nonce = 2; nonce <= 16; nonce++) join(cluster, nonce, -1);
            cluster.run(11_000 * MS);
            expect(cluster, back.frame(MessageType.RENEW), MessageType.RENEWED);

            var answer = cluster.command(AdminCommand.EVICT, "silent 10000");
            assertTrue(answer.ok() && answer.text().contains("15, 16] have expired"), answer.text());
            assertEquals(1, cluster.status().programs().size());
            expect(cluster, back.frame(MessageType.RENEW), MessageType.RENEWED);
            assertEquals(
                    "No program has been silent for so long.",
                    cluster.command(AdminCommand.EVICT, "silent 10000").text());
            assertFalse(cluster.command(AdminCommand.EVICT, "silent -1").ok());
        }
    }

    @Test
    void aProgramOfAnotherClusterIsNotLetIn() {
        try (TestCluster cluster = TestCluster.of(3)) {
            expect(cluster, new JoinMessage(1, "stray", 0, 99).frame(new Writer(), 0), MessageType.JOIN_REFUSED);
        }
    }

    @Test
    void t5AFenceThatAProgramHasAlteredIsRefused() {
        ProgramKeys keys = new ProgramKeys(new byte[] {1});
        byte[] sealed = keys.seal(new ExpiredPrograms(3, new int[] {2}));
        assertEquals(2, keys.unseal(sealed).count());
        sealed[0]++;
        assertThrows(MalformedException.class, () -> keys.unseal(sealed));
    }

    @Test
    @Slow
    void programsThatHaveLeftAreFencedEvenWhileACycleIsStuck() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined neverReports = join(cluster, -1, 0);
            Joined first = join(cluster, 0, 0);
            for (int second = 0; second < 10; second++) renewForASecond(cluster, neverReports, first);
            assertEquals("ROOTS", cluster.status().cycle().phase());
            expect(cluster, first.frame(MessageType.LEAVE), MessageType.EXPIRED);
            for (int nonce = 1; nonce <= 1200; nonce++) {
                Writer brief = new Writer().begin(MessageType.JOIN, 0).i64(nonce);
                cluster.send(
                        cluster.coordinator(),
                        Role.PROGRAM,
                        brief.string("brief").i64(1));
                if (nonce % 400 == 0) renewForASecond(cluster, neverReports);
            }
            assertEquals("ROOTS", cluster.status().cycle().phase());
            Writer read = new Writer().begin(MessageType.READ, 1).i32(first.id).i64(first.key);
            String leader =
                    cluster.addressOf(cluster.status().shards().getFirst().leader());
            cluster.call(leader, Role.PROGRAM, read.i64(1).i64(0), MessageType.EXPIRED);
        }
    }

    @Test
    void aProgramThatRenewsAndNeverReportsExpires() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined neverReports = join(cluster, 1, 3000);
            for (int second = 0; second < 29; second++) renewForASecond(cluster, neverReports);
            long cycles = cluster.status().fullCycles();
            for (int second = 0; second < 15; second++) {
                cluster.send(cluster.coordinator(), Role.PROGRAM, neverReports.frame(MessageType.RENEW));
                cluster.run(1000 * MS);
            }
            expect(cluster, neverReports.frame(MessageType.RENEW), MessageType.EXPIRED);
            assertTrue(cluster.status().fullCycles() > cycles);
        }
    }

    private static void restartTheCoordinator(TestCluster cluster) {
        String coordinator = cluster.coordinator();
        cluster.kill(coordinator);
        cluster.start(coordinator);
        cluster.status();
    }

    @Test
    void aSilentProgramExpiresThoughNoCoordinatorLastsAsLongAsItsLease() {
        try (TestCluster cluster = TestCluster.of(3)) {
            join(cluster, 1, 20_000);
            for (int term = 1; term <= 6; term++) {
                cluster.run(6000 * MS);
                if (term <= 3) assertEquals(1, cluster.status().programs().size());
                restartTheCoordinator(cluster);
            }
            assertEquals(List.of(), cluster.status().programs());
        }
    }

    @Test
    void aRenewalThatWasAnsweredIsGoodForAWholeLeaseUnderTheNextCoordinator() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined program = join(cluster, 1, 20_000);
            cluster.run(18_000 * MS);
            List<Reader> answers = cluster.send(cluster.coordinator(), Role.PROGRAM, program.frame(MessageType.RENEW));
            for (int step = 0; step < 10_000 && answers.isEmpty(); step++) cluster.run(MS / 10);
            assertEquals(MessageType.RENEWED, MessageType.read(answers.getFirst()));
            restartTheCoordinator(cluster);
            cluster.run(19_000 * MS);
            assertEquals(1, cluster.status().programs().size());
        }
    }

    @Test
    void theTimeWithoutACoordinatorIsNoPartOfASilence() {
        try (TestCluster cluster = TestCluster.of(3)) {
            join(cluster, 1, 20_000);
            cluster.run(10_000 * MS);
            for (String one : TestCluster.SEEDS) for (String other : TestCluster.SEEDS) cluster.cut(one, other);
            cluster.run(60_000 * MS);
            cluster.heal();
            cluster.status();
            cluster.run(8000 * MS);
            assertEquals(1, cluster.status().programs().size());
        }
    }

    @Test
    void silencesOnEitherSideOfAnOutageOfTheDirectoryDoNotAddUp() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined program = join(cluster, 1, 20_000);
            cluster.run(14_000 * MS);
            for (String one : TestCluster.SEEDS) for (String other : TestCluster.SEEDS) cluster.cut(one, other);
            cluster.run(30_000 * MS);
            for (String node : TestCluster.SEEDS) cluster.send(node, Role.PROGRAM, program.frame(MessageType.RENEW));
            cluster.run(1000 * MS);
            cluster.heal();
            cluster.status();
            cluster.run(12_000 * MS);
            assertEquals(1, cluster.status().programs().size());
        }
    }

    @Test
    void norOnEitherSideOfAPauseOfItsMajority() {
        for (int gapMs = 300; gapMs <= 1500; gapMs += 400) {
            try (TestCluster cluster = TestCluster.of(3)) {
                join(cluster, 1, 20_000);
                cluster.run(14_000 * MS);
                ClusterStatus status = cluster.status();
                for (var node : status.nodes()) {
                    if (node.id() == status.coordinator()) cluster.pause(node.address(), (20_000 + gapMs) * MS);
                    if (node.id() == status.coordinator() % 3 + 1) cluster.pause(node.address(), 20_000 * MS);
                }
                cluster.run(33_000 * MS);
                assertEquals(1, cluster.status().programs().size(), "the coordinator woke later by " + gapMs);
            }
        }
    }

    @Test
    void butRepeatedPausesDoNotKeepADeadProgram() {
        try (TestCluster cluster = TestCluster.of(3)) {
            join(cluster, 1, 20_000);
            for (int pause = 0; pause < 4; pause++) {
                TestCluster.SEEDS.forEach(address -> cluster.pause(address, 2500 * MS));
                cluster.run(15_000 * MS);
            }
            assertEquals(List.of(), cluster.status().programs());
        }
    }

    private static void renewForASecond(TestCluster cluster, Joined... programs) {
        for (Joined program : programs) expect(cluster, program.frame(MessageType.RENEW), MessageType.RENEWED);
        cluster.run(1000 * MS);
    }

    @Test
    void nobodyExpiresForTheClustersOwnPause() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined program = join(cluster, 1, 3000);
            TestCluster.SEEDS.forEach(address -> cluster.pause(address, 60_000 * MS));
            cluster.run(61_000 * MS);
            expect(cluster, program.frame(MessageType.RENEW), MessageType.RENEWED);
        }
    }

    @Test
    void aProgramCannotSpeakAsAnotherOrAsANode() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined program = join(cluster, 1, 0);
            Joined forged = new Joined(join(cluster, 2, 0).id, program.key);
            for (Writer frame : List.of(forged.frame(MessageType.LEAVE), program.frame(MessageType.MEMBERSHIP))) {
                cluster.send("n2", Role.PROGRAM, frame);
                assertThrows(MalformedException.class, () -> cluster.run(10 * MS));
            }
        }
    }

    @Test
    void randomFramesHarmNoNode() {
        try (TestCluster cluster = TestCluster.of(3)) {
            Joined program = join(cluster, 1, 0);
            for (int i = 0; i < 20_000; i++) {
                Writer frame = new Writer().u8(cluster.random.nextInt(MessageType.values().length + 1));
                frame.u16(cluster.random.nextBoolean() ? cluster.random.nextInt(5) : cluster.random.nextInt());
                if (cluster.random.nextBoolean()) frame.i32(program.id).i64(program.key);
                for (int left = cluster.random.nextInt(40); left > 0; left--)
                    frame.u8(cluster.random.nextBoolean() ? 0 : cluster.random.nextInt());
                cluster.send("n" + cluster.random.nextInt(1, 4), Role.values()[cluster.random.nextInt(3)], frame);
                try {
                    cluster.run(MS);
                } catch (MalformedException _) {
                    // The loop would close the link.
                }
            }
            cluster.awaitSettled(3);
        }
    }
}
