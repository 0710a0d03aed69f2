package io.driftwood.storage;

import io.driftwood.platform.Loop;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** What the writers and readers of a node's checkpoints share: the disk, spare files and spare pages. */
final class CheckpointStore {
    private static final int SPARE_FILES = 64;
    private static final int SPARE_PAGES = 128;

    final MeteredDisk disk;
    final DiskBudget budget;
    final Loop loop;
    final DiskHealth health;
    final FilePool files;
    final int pageBytes;
    final Packer packer = new Packer();
    private final Deque<ByteBuffer> pages = new ConcurrentLinkedDeque<>();

    CheckpointStore(DiskBudget budget, Loop loop, DiskHealth health, int pageBytes, Quarantine quarantine) {
        this.budget = budget;
        disk = budget.disk();
        this.loop = loop;
        this.health = health;
        this.pageBytes = pageBytes;
        files = new FilePool(disk, loop, "checkpoint-", MeteredDisk.Use.UNFINISHED, SPARE_FILES, quarantine);
    }

    /** A thread that packs a checkpoint may ask too. Only a collection of the Java heap frees a new page, so it must use the spares. */
    ByteBuffer takePage() {
        ByteBuffer spare = pages.pollLast();
        return spare == null ? disk.allocate(pageBytes) : spare.clear();
    }

    void giveBack(ByteBuffer page) {
        if (pages.size() < SPARE_PAGES) pages.addLast(page);
    }
}
