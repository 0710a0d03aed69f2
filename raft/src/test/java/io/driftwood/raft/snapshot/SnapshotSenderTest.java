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

    @Test
    void largeChunksFillTheWindowByTheirBytes() {
        CheckpointWriter writer = log.beginCheckpoint(new LogPosition(5, 1, Configuration.NONE));
        for (int i = 0; i < 10; i++) writer.write(new byte[600_000], 0, 600_000);
        writer.finish(made -> log.resetTo(Objects.requireNonNull(made)));
        loop.run(1_000_000_000, clock::look);

        long transfer = clock.nowNs();
        var member = new MemberSender(new RaftSender(_ -> link), 1, log, new Identity(1, 1));
        var sender = new SnapshotSender(log, member, clock, new Throttle(clock, Long.MAX_VALUE), new Identity(2, 2), 0);
        loop.run(1_000_000_000, sender::advance);
        assertEquals(3, link.frames, "its position, and two chunks");
        sender.acknowledged(new InstallSnapshotAckMessage(transfer, 2));
        loop.run(1_000_000_000, sender::advance);
        assertEquals(4, link.frames);
    }
}
