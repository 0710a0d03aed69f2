package io.driftwood.backup.views;

import io.driftwood.backup.BackupHeap;
import io.driftwood.backup.Manifest;
import io.driftwood.platform.Loop;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One view, whose shards are in memory only while it is being read. */
final class ServedView {
    private static final Logger LOG = LoggerFactory.getLogger(ServedView.class);

    /** As a client's messages name the node that it can't reach. */
    private static final String ADDRESS = "the view server";

    private static final long RETRY_NS = 1_000_000_000;

    final ViewStore.Stored stored;
    boolean isKept;

    /** As last counted. */
    int readers;

    long usedNs;

    /** Until then a reader whose connection has broken may come back. */
    private long awaitedUntilNs;

    private long resumableUntilNs;

    private final Loop loop;
    private final ViewStore store;
    private @Nullable BackupHeap heap;
    private Runnable closeFiles = () -> {};
    private boolean isLoading;
    private boolean hasEnded;
    private long retryNs;
    private String trouble = "";
    private boolean isDamaged;

    ServedView(ViewStore.Stored stored, Loop loop, ViewStore store) {
        this.stored = stored;
        this.loop = loop;
        this.store = store;
        isKept = stored.isKept();
        usedNs = loop.nanoTime();
        retryNs = usedNs;
        awaitedUntilNs = usedNs;
        resumableUntilNs = usedNs;
    }

    long instantMs() {
        return stored.instantMs();
    }

    long bytes() {
        return stored.manifest().bytes();
    }

    void awaitReaderUntil(long timeNs) {
        if (timeNs - awaitedUntilNs > 0) awaitedUntilNs = timeNs;
    }

    /** Whether somebody who read it before the server started may still come back. That keeps it from ending for its age alone. */
    boolean mayBeResumed() {
        return loop.nanoTime() - resumableUntilNs < 0;
    }

    void allowResumingUntil(long timeNs) {
        resumableUntilNs = timeNs;
    }

    boolean isBeingRead() {
        return readers > 0 || loop.nanoTime() - awaitedUntilNs < 0;
    }

    /** Null unless it is loaded. */
    @Nullable
    BackupHeap heap() {
        return heap;
    }

    /** Why it could not be loaded just now, or empty. */
    String trouble() {
        return trouble;
    }

    /** A kept view can't be taken again, so it stays for an operator to mend or drop, and each reader tries it afresh. */
    boolean isBeyondUse() {
        return isDamaged && !isKept;
    }

    /** Gives its shards, or else begins to load them. */
    @Nullable
    BackupHeap use() {
        usedNs = loop.nanoTime();
        if (heap != null || isLoading || isBeyondUse() || usedNs - retryNs < 0) return heap;
        isLoading = true;
        isDamaged = false;
        trouble = "";
        var _ = store.open(stored).thenAccept(this::load).whenComplete((_, failure) -> {
            isLoading = false;
            if (failure != null) loadFailed(failure instanceof CompletionException ? failure.getCause() : failure);
        });
        return heap;
    }

    private void load(ViewStore.OpenFiles opened) {
        closeFiles = opened.close();
        if (hasEnded) {
            unload();
            return;
        }
        Manifest manifest = stored.manifest();
        BackupHeap loading = new BackupHeap(manifest, ADDRESS, 0, loop, this::readFailed);
        heap = loading;
        for (int i = 0; i < opened.files().size(); i++)
            loading.add(manifest.shards().get(i).shard(), opened.files().get(i));
        loading.settle();
    }

    private void loadFailed(@Nullable Throwable cause) {
        unload();
        isDamaged = cause instanceof IllegalArgumentException;
        trouble = cause instanceof IllegalArgumentException damage ? String.valueOf(damage.getMessage()) : "" + cause;
        retryNs = loop.nanoTime() + RETRY_NS;
        LOG.error("A view can't be loaded: {}", trouble);
    }

    /** The next frame loads it afresh, and that pass tells whether a file is damaged. A shard is still in the middle of a request. */
    private void readFailed(RuntimeException failure) {
        LOG.error("A read of a view has failed, and its files will be checked again", failure);
        BackupHeap failed = heap;
        loop.schedule(0, () -> {
            if (heap == failed) unload();
        });
    }

    void unload() {
        if (heap != null) heap.close();
        heap = null;
        closeFiles.run();
        closeFiles = () -> {};
    }

    void end() {
        hasEnded = true;
        unload();
    }
}
