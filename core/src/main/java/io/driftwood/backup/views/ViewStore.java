package io.driftwood.backup.views;

import io.driftwood.backup.Manifest;
import io.driftwood.shard.PagedShards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** A view server's disk, its clock, and its way to the cluster. No call waits, and every future completes on the server's loop. */
public interface ViewStore {
    /** @param isKept whether it is to last until it is dropped */
    record Stored(long instantMs, Manifest manifest, boolean isKept) {}

    /** @param files in the manifest's order */
    record OpenFiles(List<PagedShards.IndexedFile> files, Runnable close) {}

    /** Since 1970. */
    long nowMs();

    /**
     * Makes a backup. If that fails it leaves no files.
     *
     * @param afterMs the view's instant must be later, even if the clock has been set back
     * @param room is called on the loop before each attempt's cut, and when the files outgrow what it last allowed. It is given how many
     *     bytes they need, and returns how many they may have once the deletions so far are done. It throws if that would be fewer
     * @param beforeCut is called on the loop before each attempt's cut
     */
    CompletableFuture<Stored> take(long afterMs, LongUnaryOperator room, Runnable beforeCut);

    /** Reads every file. It fails with an {@link IllegalArgumentException} if one is damaged or gone. */
    CompletableFuture<OpenFiles> open(Stored view);

    CompletableFuture<?> keep(long instantMs);

    /** Completes once that is durable. */
    CompletableFuture<?> delete(long instantMs);
}
