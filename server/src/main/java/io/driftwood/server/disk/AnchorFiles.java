package io.driftwood.server.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.node.AnchorStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F9. Anchors as files, in a directory that all of one user's nodes share and no other user can enter. A node locks and maps its own.
 * A process loses a lock when it closes any channel on that file, so it must not look at the others while it holds any.
 */
public final class AnchorFiles implements AnchorStore {
    /** Nobody can tell that a cluster has been wiped, so those that have been idle the longest go. Each takes one page. */
    static final int MAX_IDLE = 256;

    private static final Logger LOG = LoggerFactory.getLogger(AnchorFiles.class);
    private static final int MAX_BYTES = 4096;

    private final Path parent;
    private final List<FileChannel> held = new ArrayList<>();

    private record Idle(Path file, FileTime lastSeenHeld, byte[] bytes) {}

    /** @param parent one that other users may write to as well */
    public AnchorFiles(Path parent) {
        this.parent = parent;
    }

    /** Another user could have made it first, to stop this node with an anchor of their own. */
    private Path directory() throws IOException {
        Path process = Path.of("/proc/self");
        Path directory = parent.resolve("driftwood-" + Files.getAttribute(process, "unix:uid"));
        try {
            Files.createDirectory(directory, OwnerOnly.DIRECTORY);
        } catch (FileAlreadyExistsException e) {
            var found = Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
            if (!found.isDirectory()
                    || !found.owner().equals(Files.getOwner(process))
                    || !found.permissions().equals(OwnerOnly.DIRECTORY.value()))
                throw new IOException(directory + " is not a private directory of this user's", e);
        }
        return directory;
    }

    @Override
    public SortedMap<String, byte[]> idle() {
        SortedMap<String, byte[]> anchors = new TreeMap<>();
        try (Stream<Path> files = Files.list(directory())) {
            List<Idle> found = new ArrayList<>();
            for (Path file : files.toList()) look(file, found);
            for (Idle each : found) anchors.put(each.file.getFileName().toString(), each.bytes);
            found.sort(Comparator.comparing(Idle::lastSeenHeld).reversed());
            for (Idle surplus : found.stream().skip(MAX_IDLE).toList()) Files.deleteIfExists(surplus.file);
        } catch (IOException e) {
            LOG.warn(
                    "This node can't read its anchors, so it may not notice if its disk is a snapshot: {}",
                    e.toString());
        }
        return anchors;
    }

    /** The lock is a shared one, so that two nodes which start at once do not hide their anchors from each other. */
    private static void look(Path file, List<Idle> found) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ)) {
            if (channel.tryLock(0, Long.MAX_VALUE, true) == null)
                Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
            else
                found.add(new Idle(
                        file,
                        Files.getLastModifiedTime(file),
                        Channels.newInputStream(channel).readNBytes(MAX_BYTES)));
        } catch (NoSuchFileException replaced) {
            LOG.debug("{} has just been replaced", file);
        }
    }

    @Override
    public synchronized ByteBuffer put(String name, byte[] bytes, List<String> replaced) {
        try {
            Path directory = directory();
            FileChannel channel =
                    FileChannel.open(directory.resolve(name), Set.of(CREATE_NEW, READ, WRITE), OwnerOnly.FILE);
            held.add(channel);
            var _ = channel.lock();
            // A store to a page that a full tmpfs can't provide would end the process, so the page is written first.
            Channels.newOutputStream(channel).write(bytes);
            ByteBuffer memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes.length);
            for (String old : replaced) Files.deleteIfExists(directory.resolve(old));
            return memory;
        } catch (IOException e) {
            LOG.warn("This node can't keep an anchor, so its next start may not notice a snapshot: {}", e.toString());
            return ByteBuffer.wrap(bytes);
        }
    }

    /** Makes this node's anchors idle, once its loops have ended. */
    public synchronized void release() {
        for (FileChannel channel : held) {
            try {
                channel.close();
            } catch (IOException e) {
                LOG.warn("Could not close an anchor in {}", parent, e);
            }
        }
        held.clear();
    }
}
