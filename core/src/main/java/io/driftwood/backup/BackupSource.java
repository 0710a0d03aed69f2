package io.driftwood.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.driftwood.directory.AdminRequest;
import io.driftwood.platform.Loop;
import io.driftwood.raft.CutCopy;
import io.driftwood.raft.Replication;
import io.driftwood.raft.log.LogPosition;
import io.driftwood.storage.CheckpointReader;
import io.driftwood.storage.Storage;
import io.driftwood.wire.Reader;
import io.driftwood.wire.Refs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node's side of a backup, for the members on one of its loops. */
public final class BackupSource {
    static final String BUSY = "another backup is under way, or was until a moment ago";

    /** A command that has been killed must not keep a file, or the next backup waiting, for long. */
    private static final long LAPSE_NS = 15_000_000_000L;

    private static final long MAX_HOLD_MS = 1000;
    private static final int ANSWER_BYTES = 128 << 10;

    private static final class Reading {
        final long token;
        final CutCopy copy;
        /** The chunks of the latest answer, which may have been lost, and the number of the first. */
        final List<byte[]> chunks = new ArrayList<>();

        long first;
        long askedNs;

        Reading(long token, CutCopy copy) {
            this.token = token;
            this.copy = copy;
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
    }

    public void handle(AdminRequest request) {
        BackupStep step = BackupStep.parse(request.arguments());
        if (step == null || step.shard() == Refs.DIRECTORY) {
            request.refuse("that is no step of a backup");
            return;
        }
        switch (step.kind()) {
            case EXPECT -> expect(step, request);
            case CUT -> {
                LogPosition cut = replication.cut(
                        step.shard(), step.token(), MILLISECONDS.toNanos(Math.min(MAX_HOLD_MS, step.numbers()[0])));
                if (cut == null) request.refuse("it does not lead the shard, or has no room to log");
                else request.answer(out -> out.i64(cut.index()).i32(cut.term()));
            }
            case RELEASE ->
                replication.release(
                        step.shard(), step.token(), stoodStill -> request.answer(out -> out.bool(stoodStill)));
            case READ -> read(step, request);
            case KEEP -> {
                Reading reading = byShard.get(step.shard());
                if (reading != null && reading.token == step.token()) reading.askedNs = loop.nanoTime();
                request.answerText("");
            }
            case END -> {
                Reading reading = byShard.get(step.shard());
                if (reading != null && reading.token == step.token()) end(step.shard(), reading);
                request.answerText("");
            }
        }
    }

    private void expect(BackupStep step, AdminRequest request) {
        Reading before = byShard.get(step.shard());
        if (before != null) {
            if (before.token == step.token()) request.answerText("");
            else request.refuse(BUSY);
            return;
        }
        CutCopy copy = replication.expectCut(step.shard());
        if (copy == null) {
            request.refuse("it has no member of the shard");
            return;
        }
        var reading = new Reading(step.token(), copy);
        reading.askedNs = loop.nanoTime();
        byShard.put(step.shard(), reading);
        endWhenForsaken(step.shard(), reading);
        request.answerText("");
    }

    private void endWhenForsaken(int shard, Reading reading) {
        long leftNs = reading.askedNs + LAPSE_NS - loop.nanoTime();
        if (leftNs <= 0) end(shard, reading);
        else loop.schedule(leftNs, () -> endWhenForsaken(shard, reading));
    }

    private void end(int shard, Reading reading) {
        if (byShard.remove(shard, reading)) reading.copy.close();
    }

    private void read(BackupStep step, AdminRequest request) {
        Reading reading = byShard.get(step.shard());
        if (reading == null || reading.token != step.token()) {
            request.refuse("it has restarted, or has given the backup up");
            return;
        }
        // S6: the member would try its disk again for ever.
        if (storage.trouble() != null) {
            request.refuse("it " + storage.trouble());
            return;
        }
        reading.askedNs = loop.nanoTime();
        switch (reading.copy.stateOf(step.numbers()[0], (int) step.numbers()[1])) {
            case CutCopy.Awaited _ ->
                request.answer(out -> out.bool(false).bool(false).i32(0));
            case CutCopy.Writing _ ->
                request.answer(out -> out.bool(true).bool(false).i32(0));
            case CutCopy.Failed failed -> request.refuse("its member " + failed.why());
            case CutCopy.Ready ready -> answer(reading, ready.reader(), step.numbers()[2], request);
        }
    }

    private static void answer(Reading reading, CheckpointReader file, long first, AdminRequest request) {
        if (first == reading.first + reading.chunks.size()) {
            reading.first = first;
            reading.chunks.clear();
            for (int bytes = 0; bytes < ANSWER_BYTES; ) {
                Reader chunk = file.poll();
                if (chunk == null) break;
                bytes += chunk.remaining();
                reading.chunks.add(chunk.rest());
            }
        }
        if (first != reading.first) request.refuse("those chunks are not the next");
        else
            request.answer(
                    out -> out.bool(true).bool(file.isDone()).list(reading.chunks, (chunk, to) -> to.bytes(chunk)));
    }
}
