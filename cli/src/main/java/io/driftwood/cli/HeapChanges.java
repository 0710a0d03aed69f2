package io.driftwood.cli;

import io.driftwood.embedded.OpenBackup;
import io.driftwood.wire.Bytes;
import io.driftwood.wire.ObjectLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What an export of one whole backup has, and that of an earlier one has not. Each object is looked up in the other backup, so little is kept. */
final class HeapChanges {
    private static final int MAX_BATCH_OBJECTS = 1024;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final ExportLines earlier;
    private final ExportLines later;
    private final LinePrinter out;

    /** Otherwise one type number may stand for two types. */
    private final boolean areOfOneCluster;

    private final List<Found> batch = new ArrayList<>();
    private long batchBytes;

    private record Found(byte[] image, long id) {}

    HeapChanges(OpenBackup earlier, OpenBackup later, LinePrinter out) {
        this.earlier = new ExportLines(earlier);
        this.later = new ExportLines(later);
        this.out = out;
        areOfOneCluster = later.isOfSameClusterAs(earlier);
    }

    void print() {
        Set<JsonLine> oldRoots = new HashSet<>(earlier.ofRoots());
        later.ofRoots().stream().filter(root -> !oldRoots.contains(root)).forEach(out::line);
        OpenBackup.Traced then = earlier.trace((_, _) -> out.passOver());
        OpenBackup.Traced now = traceBeside(later, then, (found, old) -> {
            if (old != null && isSame(old, found)) out.passOver();
            else out.line(later.lineOf(found.image, found.id));
        });
        Set<JsonLine> stillThere = later.ofRoots().stream().map(JsonLine::gone).collect(Collectors.toSet());
        earlier.ofRoots().stream()
                .map(JsonLine::gone)
                .filter(root -> !stillThere.contains(root))
                .forEach(out::line);
        traceBeside(earlier, now, (found, still) -> {
            if (still != null) out.passOver();
            else out.line(ExportLines.gone(found.id));
        });
    }

    private boolean isSame(byte[] old, Found found) {
        long header = Bytes.i64(old, 0);
        int type = ObjectLayout.type(Bytes.i64(found.image, 0));
        if ((ObjectLayout.type(header) == ObjectLayout.FORWARDER) != (type == ObjectLayout.FORWARDER)) return false;
        // An object keeps its type, but a message's is known only from its cell.
        if (areOfOneCluster) Bytes.putI64(old, 0, ObjectLayout.withType(header, type));
        return (areOfOneCluster && Arrays.equals(old, found.image))
                || earlier.lineOf(old, found.id).equals(later.lineOf(found.image, found.id));
    }

    /** Gives each object of one backup with its image in the other, or null. */
    private OpenBackup.Traced traceBeside(
            ExportLines one, OpenBackup.Traced other, BiConsumer<Found, byte @Nullable []> pair) {
        OpenBackup.Traced traced = one.trace((image, id) -> {
            batch.add(new Found(image, id));
            batchBytes += image.length;
            if (batch.size() == MAX_BATCH_OBJECTS || batchBytes >= MAX_BATCH_BYTES) lookUp(other, pair);
        });
        lookUp(other, pair);
        return traced;
    }

    private void lookUp(OpenBackup.Traced other, BiConsumer<Found, byte @Nullable []> pair) {
        List<byte @Nullable []> images =
                other.imagesOf(batch.stream().mapToLong(Found::id).toArray());
        for (int i = 0; i < batch.size(); i++) pair.accept(batch.get(i), images.get(i));
        batch.clear();
        batchBytes = 0;
    }
}
