package io.driftwood.server;

import io.driftwood.server.disk.FileChecks;
import io.driftwood.server.jvm.MemoryPlan;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What a node that has a process to itself says about a machine or a container that does not suit it. */
final class Surroundings {
    private Surroundings() {}

    static List<String> notices(Path data, MemoryPlan memory) {
        List<String> notices = new ArrayList<>();
        if (isInMemory(data))
            notices.add("The data directory is on a tmpfs. It takes memory beyond the node's own, and is lost when the"
                    + " machine or the container stops. Put it on a disk.");
        if (!Epoll.isAvailable())
            notices.add("Epoll is not available (" + Epoll.unavailabilityCause() + "), so sockets use the JDK's slower"
                    + " selector. On Linux, give the JVM a temporary directory that it can write to and run code from,"
                    + " as with DRIFTWOOD_JVM_OPTIONS=-Dio.netty.native.workdir=DIR.");
        if (memory.isOvercommitted())
            notices.add("The process has " + (memory.processBytes() >> 20) + " MiB, which is too little for "
                    + (memory.objectBytes() >> 20) + " MiB of objects and the JVM, so it may be killed as it fills."
                    + " Give it more, or lower `memory`.");
        return notices;
    }

    private static boolean isInMemory(Path directory) {
        // A new node has yet to make its directory.
        Path existing = directory.toAbsolutePath();
        try {
            while (!FileChecks.exists(existing))
                existing = existing.resolve("..").normalize();
            return Set.of("tmpfs", "ramfs", "devtmpfs")
                    .contains(Files.getFileStore(existing).type());
        } catch (IOException unknown) {
            return false; // As in a chroot, which has no table of mounts.
        }
    }
}
