package io.driftwood.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.driftwood.directory.AdminRequest;
import io.driftwood.platform.Loop;
import io.driftwood.raft.CutCopy;
import io.driftwood.raft.Replication;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.Storage;
import io.driftwood.storage.StoredCheckpoint;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node's side of a backup, for the members on one of its loops. */
public final class BackupSource {
    static final String BUSY = "another backup is under way, or was until a moment ago";

    /**
     * A command that has been killed must not keep a file, or the next backup waiting, for long. It is counted in reviews, so
     * that a pause of this node is not taken for the command's silence.
     */
    private static final long LAPSE_NS = 15_000_000_000L;

    private static final long MAX_HOLD_MS = 1000;
    private static final int ANSWER_BYTES = 128 << 10;

    private static final class Reading {
        final CutCopy copy;
        /** The chunks of the latest answer, which may have been lost, and the number of the first. */
        final List<byte[]> chunks = new ArrayList<>();

        long first;

        @Nullable
        CheckpointReader file;

        long silentNs;

        Reading(CutCopy copy) {
            this.copy = copy;
        }

        void closeFile() {
            if (file != null) file.close();
            file = null;
        }
    }

    private final Replication replication;
    private final Storage storage;
    private final Loop loop;
    private final Map<Integer, Reading> byShard = new HashMap<>();

    public BackupSource(Replication replication, Storage storage, Loop loop) {
        this.storage = storage;
        this.replication = replication;
        this.loop = loop;
        replication.resumeCuts().forEach(this::begin);
    }

    public void handle(AdminRequest request) {
        BackupStep step = BackupStep.parse(request.arguments());
        if (step == null || step.shard() == Refs.DIRECTORY) {
            request.refuse("that is no step of a backup");
            return;
        }
        Reading reading = byShard.get(step.shard());
        if (reading != null && reading.copy.token() != step.token()) reading = null;
        if (reading != null) reading.silentNs = 0;
        switch (step.kind()) {
            case EXPECT -> {
                if (reading == null) expect(step, request);
                else request.answerText("");
            }
            case CUT -> {
                LogPosition cut = replication.cut(
                        step.shard(), step.token(), MILLISECONDS.toNanos(Math.min(MAX_HOLD_MS, step.numbers()[0])));
                if (cut == null) request.refuse("it does not lead the shard, or has no room to log");
                else request.answer(out -> out.i64(cut.index()).i32(cut.term()));
            }
            case RELEASE ->
                replication.release(
                        step.shard(), step.token(), stoodStill -> request.answer(out -> out.bool(stoodStill)));
            case READ, FETCH -> read(new Read(step, request), reading);
            case KEEP -> request.answerText("");
            case END -> {
                if (reading != null) end(reading);
                request.answerText("");
            }
        }
    }

    private void expect(BackupStep step, AdminRequest request) {
        if (byShard.containsKey(step.shard())) {
            request.refuse(BUSY);
            return;
        }
        CutCopy copy = replication.expectCut(step.shard(), step.token());
        if (copy == null) {
            request.refuse("it has no member of the shard");
            return;
        }
        begin(copy);
        request.answerText("");
    }

    private void begin(CutCopy copy) {
        var reading = new Reading(copy);
        byShard.put(copy.group(), reading);
        review(reading);
    }

    private void review(Reading reading) {
        if (byShard.get(reading.copy.group()) != reading) return;
        if (reading.copy.makeWayForLog()) reading.closeFile();
        if (reading.silentNs >= LAPSE_NS) end(reading);
        else loop.schedule(CutCopy.REVIEW_NS, () -> review(reading));
        reading.silentNs += CutCopy.REVIEW_NS;
    }

    private void end(Reading reading) {
        if (!byShard.remove(reading.copy.group(), reading)) return;
        reading.closeFile();
        reading.copy.close();
    }

    private void read(Read read, @Nullable Reading reading) {
        if (reading == null) {
            read.lost("it has lost the cut in a restart, or has given the backup up");
            return;
        }
        // S6: the member would try its disk again for ever.
        if (storage.trouble() != null) {
            read.lost("it " + storage.trouble());
            return;
        }
        CutCopy.State state = reading.copy.stateOf(read.index(), read.term());
        if (!(state instanceof CutCopy.Ready)) reading.closeFile();
        switch (state) {
            case CutCopy.Awaited _ -> read.notYet(false);
            case CutCopy.Writing _ -> read.notYet(true);
            case CutCopy.Failed failed -> read.lost("its member " + failed.why());
            case CutCopy.Ready ready -> answer(read, reading, ready.checkpoint());
        }
    }

    private static void answer(Read read, Reading reading, StoredCheckpoint checkpoint) {
        if (reading.file == null) {
            reading.first = read.canResume() ? read.chunk() : 0;
            reading.chunks.clear();
            reading.file = checkpoint.readFrom((int) reading.first, read.position());
        }
        CheckpointReader file = reading.file;
        if (read.chunk() == reading.first + reading.chunks.size()) {
            reading.first = read.chunk();
            reading.chunks.clear();
            for (int bytes = 0; bytes < ANSWER_BYTES; ) {
                Reader chunk = file.poll();
                if (chunk == null) break;
                bytes += chunk.remaining();
                reading.chunks.add(chunk.rest());
            }
        }
        if (file.damage() != null) read.lost("its member has a damaged checkpoint: " + file.damage());
        else if (read.chunk() != reading.first) read.lost("those chunks are not the next");
        else read.answer(checkpoint.salt(), file.position(), true, file.isDone(), reading.chunks);
    }

    /** A {@link BackupStep.Kind#READ} or a {@link BackupStep.Kind#FETCH}. */
    private record Read(BackupStep step, AdminRequest request) {
        boolean canResume() {
            return step.kind() == BackupStep.Kind.FETCH;
        }

        long index() {
            return step.numbers()[0];
        }

        int term() {
            return (int) step.numbers()[1];
        }

        long chunk() {
            return step.numbers()[2];
        }

        long position() {
            return canResume() ? step.numbers()[3] : 0;
        }

        void lost(String why) {
            if (canResume()) request.answer(out -> out.string(why));
            else request.refuse(why);
        }

        void notYet(boolean hasBegun) {
            answer(0, 0, hasBegun, false, List.of());
        }

        void answer(long file, long nextPosition, boolean hasBegun, boolean isLast, List<byte[]> chunks) {
            request.answer(out -> {
                if (canResume()) out.string("").i64(file).i64(nextPosition);
                out.bool(hasBegun).bool(isLast).list(chunks, (chunk, to) -> to.bytes(chunk));
            });
        }
    }
}
