package io.driftwood.backup.views;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.driftwood.backup.Manifest;
import io.driftwood.platform.Link;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.wire.ClusterMap;
import io.driftwood.wire.MessageType;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Writer;
import io.driftwood.wire.views.ViewAnswer;
import io.driftwood.wire.views.ViewFrame;
import io.driftwood.wire.views.ViewQuestion;
import io.driftwood.wire.views.ViewQuestion.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** When views are taken, and how long they last. Each takes 100 bytes, is cut 1 s after it is begun, and is whole 9 s later. */
class ViewHostTest implements ViewStore {
    private static final long SECOND = 1_000_000_000;
    private static final long START_MS = 1_000_000_000_000L;

    private final SteppedLoop loop = new SteppedLoop(1);
    private final List<Stored> disk = new ArrayList<>();
    private final List<Caller> callers = new ArrayList<>();
    private ViewHost host = hostWith(0, 1000);
    private boolean isClusterDown;
    private CompletableFuture<?> deletion = CompletableFuture.completedFuture(true);

    private ViewHost hostWith(int everyMinutes, long diskBytes) {
        return hostWith(Duration.ofMinutes(everyMinutes), Duration.ofSeconds(30), diskBytes);
    }

    private ViewHost hostWith(Duration every, Duration gap, long diskBytes) {
        var settings = new ViewSettings(every, gap, Duration.ofMinutes(20), Duration.ofHours(1), () -> diskBytes, 0);
        return new ViewHost(loop, this, settings, "any", List.copyOf(disk));
    }

    /** It repeats its question each second, and so goes on holding a view that it has opened. */
    private final class Caller implements Link {
        final ViewQuestion question;
        final Role role;

        @Nullable
        ViewAnswer answer;

        Caller(Role role, Kind kind, long atSecond) {
            this.role = role;
            question = new ViewQuestion(kind, "any", START_MS + 1000 * atSecond);
            callers.add(this);
            ask();
        }

        void ask() {
            host.receive(this, Reader.of(question.frame().toArray()));
        }

        long openedSecond() {
            assertNotNull(answer);
            assertEquals(ViewAnswer.Kind.OPENED, answer.kind(), answer.text());
            return (Reader.of(answer.body()).i64() - START_MS) / 1000;
        }

        void assertTold(ViewAnswer.Kind kind, String piece) {
            assertNotNull(answer);
            assertEquals(kind, answer.kind());
            assertTrue(answer.text().contains(piece), answer.text());
        }

        /** Any frame will do, and this one gets no answer. */
        void read() {
            Writer frame = ViewFrame.IN_VIEW.begin(new Writer()).i64(START_MS + 1000 * openedSecond());
            host.receive(this, Reader.of(frame.code(MessageType.PONG).u16(0).toArray()));
        }

        void leave() {
            callers.remove(this);
            host.disconnected(this);
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            Reader in = Reader.of(Arrays.copyOfRange(frame, offset, offset + length));
            assertEquals(ViewFrame.ANSWER, ViewFrame.read(in));
            answer = ViewAnswer.read(in);
            return true;
        }

        @Override
        public Role role() {
            return role;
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

    private Caller program(Kind kind, long atSecond) {
        return new Caller(Link.Role.PROGRAM, kind, atSecond);
    }

    private void runUntil(long second) {
        while (loop.nanoTime() < second * SECOND) {
            loop.run(SECOND, () -> {});
            callers.forEach(Caller::ask);
        }
    }

    private List<Long> secondsOnDisk() {
        return disk.stream().map(view -> (view.instantMs() - START_MS) / 1000).toList();
    }

    @Test
    void thoseWhoAskDuringACopyShareTheNextCutWhichWaitsForTheGap() {
        Caller first = program(Kind.TAKE, 0);
        runUntil(5);
        Caller second = program(Kind.TAKE, 0);
        runUntil(20);
        Caller third = program(Kind.TAKE, 0);
        runUntil(100);
        assertEquals(List.of(1L, 31L, 31L), List.of(first.openedSecond(), second.openedSecond(), third.openedSecond()));
        assertEquals(List.of(1L, 31L), secondsOnDisk());
    }

    @Test
    void scheduledViewsEndWhenOldUnlessReadOrKept() {
        host = hostWith(5, 1000);
        runUntil(700);
        Caller reader = program(Kind.AS_OF, 300);
        new Caller(Link.Role.OPERATOR, Kind.KEEP, 301).leave();
        program(Kind.KEEP, 601).assertTold(ViewAnswer.Kind.BAD_ARGUMENT, "only an operator");
        runUntil(3500);
        assertEquals(1, reader.openedSecond());
        assertEquals(List.of(1L, 301L, 2401L, 2701L, 3001L, 3301L), secondsOnDisk());
        runUntil(3620);
        reader.assertTold(ViewAnswer.Kind.ENDED, "--hold");
        assertEquals(List.of(301L, 2701L, 3001L, 3301L, 3601L), secondsOnDisk());
    }

    @Test
    void aReaderThatHasFallenSilentHoldsNothing() {
        Caller reader = program(Kind.TAKE, 0);
        runUntil(1300);
        callers.remove(reader);
        assertEquals(List.of(1L), secondsOnDisk());
        runUntil(1400);
        assertEquals(List.of(), secondsOnDisk());
    }

    @Test
    void atTheDisksLimitTheOldestUnheldViewGoesOrNoneIsTaken() {
        host = hostWith(0, 250);
        Caller first = program(Kind.TAKE, 0);
        runUntil(40);
        Caller second = program(Kind.TAKE, 0);
        runUntil(80);
        Caller refused = program(Kind.TAKE, 0);
        runUntil(120);
        refused.assertTold(ViewAnswer.Kind.REFUSED, "--disk");
        assertEquals(List.of(1L, 41L), secondsOnDisk());
        second.leave();
        Caller fourth = program(Kind.TAKE, 0);
        runUntil(160);
        assertEquals(List.of(first.openedSecond(), fourth.openedSecond()), secondsOnDisk());
    }

    @Test
    void aScheduledViewThatFailsIsTriedAgainAfterTheGap() {
        host = hostWith(5, 1000);
        isClusterDown = true;
        runUntil(20);
        assertEquals("shard 1 has no leader", host.status().trouble());
        isClusterDown = false;
        runUntil(60);
        assertEquals(List.of(32L), secondsOnDisk());
        assertEquals("", host.status().trouble());
    }

    @Test
    void aReaderWhoseConnectionBreaksHasAMinuteToComeBack() {
        Caller reader = program(Kind.TAKE, 0);
        runUntil(1300);
        reader.read();
        reader.leave();
        runUntil(1350);
        assertEquals(List.of(1L), secondsOnDisk());
        runUntil(1370);
        assertEquals(List.of(), secondsOnDisk());
    }

    @Test
    void andSoHasOneWhoseServerRestarts() {
        Caller reader = program(Kind.TAKE, 0);
        runUntil(1300);
        callers.remove(reader);
        host.close();
        var restarted = new SteppedLoop(2);
        var settings = new ViewSettings(
                Duration.ZERO, Duration.ZERO, Duration.ofMinutes(20), Duration.ofHours(1), () -> 1000, 0);
        host = new ViewHost(restarted, this, settings, "any", List.copyOf(disk));
        restarted.run(50 * SECOND, () -> {});
        assertEquals(List.of(1L), secondsOnDisk());
        restarted.run(20 * SECOND, () -> {});
        assertEquals(List.of(), secondsOnDisk());
    }

    @Test
    void theLatestViewStaysWhileNoLaterOneCanBeTaken() {
        host = hostWith(5, 1000);
        runUntil(400);
        isClusterDown = true;
        runUntil(5000);
        assertEquals(List.of(301L), secondsOnDisk());
        isClusterDown = false;
        runUntil(5100);
        assertEquals(1, secondsOnDisk().size());
        assertTrue(secondsOnDisk().getFirst() > 4990);
    }

    @Test
    void viewsThatTakeLongerThanTheirPeriodLeaveABackupItsTurn() {
        host = hostWith(Duration.ofSeconds(5), Duration.ofSeconds(5), 1000);
        runUntil(40);
        assertEquals(List.of(1L, 13L, 25L), secondsOnDisk());
    }

    @Test
    void aDropIsAnsweredOnlyOnceItIsDurable() {
        Caller taker = program(Kind.TAKE, 0);
        runUntil(20);
        taker.leave();
        deletion = new CompletableFuture<>();
        Caller dropper = new Caller(Link.Role.OPERATOR, Kind.DROP, 1);
        runUntil(30);
        dropper.assertTold(ViewAnswer.Kind.WAIT, "");
        deletion.completeExceptionally(new IllegalStateException("the disk has failed"));
        runUntil(31);
        dropper.assertTold(ViewAnswer.Kind.REFUSED, "the disk has failed");
    }

    @Test
    void aServerThatGoesOnDoubtingItsCredentialsServesNobody() {
        Caller reader = program(Kind.TAKE, 0);
        runUntil(20);
        host.noteCredentials("");
        runUntil(25);
        host.noteCredentials("node.key is cut short");
        runUntil(40);
        assertEquals(1, reader.openedSecond());
        host.noteCredentials("node.key is cut short");
        runUntil(41);
        reader.assertTold(ViewAnswer.Kind.REFUSED, "credentials");
        host.noteCredentials("");
        runUntil(42);
        assertEquals(1, reader.openedSecond());
    }

    @Override
    public long nowMs() {
        return START_MS + loop.nanoTime() / 1_000_000;
    }

    @Override
    public CompletableFuture<Stored> take(long afterMs, LongUnaryOperator room, Runnable beforeCut) {
        var manifest = new Manifest("any", ClusterMap.EMPTY, List.of(new Manifest.ShardFile(1, 100, 0)));
        return CompletableFuture.supplyAsync(
                        () -> {
                            if (isClusterDown) throw new IllegalStateException("shard 1 has no leader");
                            assertTrue(room.applyAsLong(100) >= 100);
                            beforeCut.run();
                            return new Stored(nowMs(), manifest, false);
                        },
                        task -> loop.schedule(SECOND, task))
                .thenCompose(cut -> CompletableFuture.supplyAsync(
                        () -> {
                            disk.add(cut);
                            return cut;
                        },
                        task -> loop.schedule(9 * SECOND, task)));
    }

    @Override
    public CompletableFuture<OpenFiles> open(Stored view) {
        return CompletableFuture.completedFuture(new OpenFiles(List.of(), () -> {}));
    }

    @Override
    public CompletableFuture<?> keep(long instantMs) {
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<?> delete(long instantMs) {
        assertTrue(disk.removeIf(view -> view.instantMs() == instantMs));
        return deletion;
    }
}
