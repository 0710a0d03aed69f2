package io.driftwood.server.disk;

import io.driftwood.storage.Disk;
import io.driftwood.wire.Invariants;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the log's queues, whose writes the loop hands to the kernel itself. That spares two wake-ups of a thread for each.
 *
 * <ol>
 *   <li>A file's first write goes to the queue's thread, which makes the file if need be, and makes its name durable.
 *   <li>The thread then opens a descriptor for the loop, which uses it for a while. After that it is step 1 again, so that a file which someone has deleted is noticed (S10).
 *   <li>A write that fails in any way, or that would have to wait, is made again by the thread, whole (S1). Only that one's failure is reported.
 * </ol>
 */
final class AioQueue {
    private static final Logger LOG = LoggerFactory.getLogger(AioQueue.class);

    /** Any file system may turn down a few overwrites, as when a backup tool has left the file in the page cache. */
    private static final int REFUSALS_TO_MENTION = 1000;

    private static final class Descriptor {
        String file = "";
        long openedNs;

        /** Meanwhile {@link #fd} belongs to the thread. */
        boolean isOpening;

        int fd = LinuxAio.NO_FILE;

        /** The file's length when it was opened. A write within that needs no new blocks. */
        long bytes;
    }

    private final Path directory;
    private final LinuxAio aio;
    private final int tag;
    private final IoThread thread;
    private final Disk.Completion onThreadWrote = this::threadWrote;

    /** The record of the log's end has two files, which are written in turn. */
    private final List<Descriptor> descriptors = List.of(new Descriptor(), new Descriptor());

    private int nextToOpen;
    private long refusedOverwrites;

    // The one write that is under way.
    private String file = "";
    private long offset;
    private @Nullable ByteBuffer from;
    private Disk.Completion completion = _ -> {};
    private long beganNs;

    AioQueue(Path directory, LinuxAio aio, int tag, IoThread thread) {
        this.directory = directory;
        this.aio = aio;
        this.tag = tag;
        this.thread = thread;
    }

    void write(String file, long offset, ByteBuffer from, Disk.Completion completion) {
        Invariants.check(this.from == null, "S1: each of the log's queues has one write in flight");
        this.file = file;
        this.offset = offset;
        this.from = from;
        this.completion = completion;
        beganNs = System.nanoTime();
        Descriptor open = descriptor();
        if (open == null || open.isOpening || open.fd == LinuxAio.NO_FILE)
            thread.write(file, offset, from, true, onThreadWrote);
        else if (!aio.submit(tag, open.fd, offset, from)) refused(from);
    }

    /** XFS does this whenever the file's time is due to be updated. To let the write wait instead would hold the loop on the disk. */
    private void refused(ByteBuffer written) {
        Descriptor open = descriptor();
        boolean isOverwrite = open != null && offset + written.limit() <= open.bytes;
        if (isOverwrite && ++refusedOverwrites == REFUSALS_TO_MENTION)
            LOG.warn(
                    "The file system of {} often turns down asynchronous writes, so commits take a slower path."
                            + " If it is XFS, mount it with lazytime, or use ext4",
                    directory);
        thread.write(file, offset, written, true, onThreadWrote);
    }

    private @Nullable Descriptor descriptor() {
        for (int i = 0; i < descriptors.size(); i++) {
            Descriptor each = descriptors.get(i);
            if (each.file.equals(file) && beganNs - each.openedNs < OpenFiles.LOOK_EVERY_NS) return each;
        }
        return null;
    }

    /** Takes the kernel's result for the write that was submitted. */
    void completed(long result) {
        ByteBuffer written = Objects.requireNonNull(from);
        if (result == written.limit()) {
            thread.count(written.limit(), System.nanoTime() - beganNs);
            end(null);
        } else {
            refused(written);
        }
    }

    private void threadWrote(@Nullable String failure) {
        Descriptor oldest = descriptors.get(nextToOpen);
        if (failure == null && descriptor() == null && !oldest.isOpening) reopen(oldest);
        end(failure);
    }

    private void reopen(Descriptor descriptor) {
        nextToOpen = (nextToOpen + 1) % descriptors.size();
        descriptor.file = file;
        descriptor.openedNs = System.nanoTime();
        descriptor.isOpening = true;
        Path path = directory.resolve(file);
        IoThread.Operation open = _ -> {
            LinuxAio.closeFile(descriptor.fd);
            descriptor.fd = LinuxAio.NO_FILE;
            descriptor.bytes = Files.size(path);
            descriptor.fd = LinuxAio.openFile(path);
        };
        thread.submit(file, open, _ -> descriptor.isOpening = false);
    }

    private void end(@Nullable String failure) {
        from = null;
        completion.completed(failure);
    }

    /** Call it once the loop and the thread have ended. */
    void close() {
        for (Descriptor descriptor : descriptors) LinuxAio.closeFile(descriptor.fd);
    }
}
