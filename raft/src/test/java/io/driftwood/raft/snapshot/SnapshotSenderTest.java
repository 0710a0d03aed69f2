package io.driftwood.raft.snapshot;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.driftwood.platform.Link;
import io.driftwood.raft.config.Configuration;
import io.driftwood.raft.config.Identity;
import io.driftwood.raft.log.EntryCache;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.raft.log.RaftLog;
import io.driftwood.raft.message.InstallSnapshotAckMessage;
import io.driftwood.raft.message.MemberSender;
import io.driftwood.raft.message.RaftSender;
import io.driftwood.raft.pacing.Throttle;
import io.driftwood.raft.pacing.TurnClock;
import io.driftwood.storage.CheckpointWriter;
import io.driftwood.storage.MemoryDisk;
import io.driftwood.storage.SteppedLoop;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StorageSettings;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotSenderTest {
    private final SteppedLoop loop = new SteppedLoop(0);
    private final TurnClock clock = new TurnClock(loop, 80_000_000, 300_000_000);
    private final RaftLog log =
            new RaftLog(1, Storage.open(new MemoryDisk(loop), loop, StorageSettings.DEFAULT), new EntryCache(1024));
    private final Counter link = new Counter();

    private static final class Counter implements Link {
        int frames;

        @Override
        public Role role() {
            return Role.NODE;
        }

        @Override
        public boolean send(byte[] frame, int offset, int length) {
            frames++;
            return true;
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

    private SnapshotSender send(int chunks, int chunkBytes, Throttle throttle) {
        CheckpointWriter writer = log.beginCheckpoint(new LogPosition(5, 1, Configuration.NONE));
        for (int i = 0; i < chunks; i++) writer.write(new byte[chunkBytes], 0, chunkBytes);
        writer.finish(made -> log.resetTo(Objects.requireNonNull(made)));
        loop.run(1_000_000_000, clock::look);
        var member = new MemberSender(new RaftSender(_ -> link), 1, log, new Identity(1, 1));
        return new SnapshotSender(log, member, clock, throttle, new Identity(2, 2), 0);
    }

    @Test
    void largeChunksFillTheWindowByTheirBytes() {
        SnapshotSender sender = send(10, 600_000, new Throttle(clock, Long.MAX_VALUE));
        long transfer = clock.nowNs();
        loop.run(1_000_000_000, sender::advance);
        assertEquals(3, link.frames, "its position, and two chunks");
        sender.acknowledged(new InstallSnapshotAckMessage(transfer, 2));
        loop.run(1_000_000_000, sender::advance);
        assertEquals(4, link.frames);
    }

    /** The pace is ten chunks for each turn. A learner's backlog comes earlier in the turn, and would take it all. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itKeepsItsPaceInLongTurns(boolean hasRival) {
        var throttle = new Throttle(clock, 5_000_000);
        SnapshotSender sender = send(2000, 1000, throttle);
        long transfer = clock.nowNs();
        for (int turn = 0; turn < 100; turn++) {
            loop.run(2_000_000, clock::look);
            clock.look();
            while (hasRival && throttle.allows()) throttle.spend(100);
            sender.advance();
            sender.acknowledged(new InstallSnapshotAckMessage(transfer, link.frames));
        }
        assertEquals(1000, link.frames, 50);
    }
}
