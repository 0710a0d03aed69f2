package io.driftwood.server.disk;

import io.driftwood.salvage.SalvageRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data of a cluster that was salvaged without this node. It is moved into a directory of its own, inside the data directory,
 * and nothing ever deletes that. The directory is made first, under a name that says that it is unfinished, so a crash leaves
 * an order to go on, and never a part of the data for a node to start on.
 */
final class SetAside {
    private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);
    private static final String PREFIX = "set-aside-";
    private static final String UNFINISHED = PREFIX + "unfinished";

    private SetAside() {}

    static void order(Path data) throws IOException {
        DurableFiles.createDirectories(data.resolve(UNFINISHED), OwnerOnly.DIRECTORY);
    }

    /** Call it with the directory locked, and before anything reads it. */
    static void finishIfOrdered(Path data) throws IOException {
        Path unfinished = data.resolve(UNFINISHED);
        if (!FileChecks.exists(unfinished)) return;
        List<Path> files;
        try (Stream<Path> all = Files.list(data)) {
            files = all.filter(SetAside::isToMove).sorted().toList();
        }
        for (Path file : files) DurableFiles.move(file, unfinished.resolve(data.relativize(file)));
        int number = 1;
        while (FileChecks.exists(data.resolve(PREFIX + number))) number++;
        DurableFiles.move(unfinished, data.resolve(PREFIX + number));
        LOG.warn(
                "This node's data from before the salvage is in {}. It stays there until you delete it",
                data.resolve(PREFIX + number));
    }

    private static boolean isToMove(Path file) {
        String name = String.valueOf(file.getFileName());
        return (Seal.covers(name) || Seal.isOwn(name)) && !name.startsWith("record-" + SalvageRecord.RECORD);
    }
}
