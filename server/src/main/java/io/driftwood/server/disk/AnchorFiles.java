package io.driftwood.server.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.driftwood.node.AnchorStore;
import io.driftwood.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * F9. Anchors as files, in a directory that all of one user's nodes share and no other user can enter. A node locks and maps its own,
 * and writes again any that is deleted, as a logout may do to all of a user's shared memory.
 *
 * <p>A process loses a lock when it closes any channel on that file. So it must not look at the others while it holds any, and it checks
 * its own without opening them.
 */
public final class AnchorFiles implements AnchorStore {
    /** Nobody can tell that a cluster has been wiped, so those that have been idle the longest go. Each takes one page. */
    static final int MAX_IDLE = 256;

    private static final Logger LOG = LoggerFactory.getLogger(AnchorFiles.class);
    private static final int MAX_BYTES = 4096;
    private static final long LOOK_EVERY_MS = 250;
    private static final Path PROCESS = Path.of("/proc/self");

    private final Path parent;
    private final List<OwnAnchor> held = new ArrayList<>();
    private @Nullable ScheduledExecutorService keeper;
    private volatile boolean isAnyMissing;

    private record Idle(Path file, FileTime lastSeenHeld, byte[] bytes) {}

    /** @param key the file's identity, which no other can have while the channel is open */
    private record LockedFile(Path path, FileChannel channel, Object key) {}

    /** @param parent one that other users may write to as well */
    public AnchorFiles(Path parent) {
        this.parent = parent;
    }

    private static String usualName() throws IOException {
        return "driftwood-" + Files.getAttribute(PROCESS, "unix:uid");
    }

    /** Another user could have taken the usual name, to stop this node with an anchor of their own or to leave it with none. */
    private List<Path> ownDirectories() throws IOException {
        String names = usualName() + "(-\\d+)?";
        List<Path> own = new ArrayList<>();
        for (Path entry : FileTrees.list(parent))
            if (String.valueOf(entry.getFileName()).matches(names) && isPrivate(entry)) own.add(entry);
        return own;
    }

    private static boolean isPrivate(Path directory) throws IOException {
        try {
            var found = Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
            return found.isDirectory()
                    && found.owner().equals(Files.getOwner(PROCESS))
                    && found.permissions().equals(OwnerOnly.DIRECTORY.value());
        } catch (NoSuchFileException deleted) {
            return false;
        }
    }

    private Path directory() throws IOException {
        List<Path> own = ownDirectories();
        if (!own.isEmpty()) return own.getFirst();
        Path usual = parent.resolve(usualName());
        try {
            return Files.createDirectory(usual, OwnerOnly.DIRECTORY);
        } catch (FileAlreadyExistsException e) {
            if (isPrivate(usual)) return usual;
            LOG.warn("{} is not a private directory of this user's, so anchors go in one beside it", usual);
            return Files.createTempDirectory(parent, usualName() + "-", OwnerOnly.DIRECTORY);
        }
    }

    @Override
    public SortedMap<String, byte[]> idle() {
        SortedMap<String, byte[]> anchors = new TreeMap<>();
        try {
            List<Idle> found = new ArrayList<>();
            for (Path file : files()) look(file, found);
            for (Idle each : found) anchors.put(each.file.getFileName().toString(), each.bytes);
            found.sort(Comparator.comparing(Idle::lastSeenHeld).reversed());
            for (Idle surplus : found.stream().skip(MAX_IDLE).toList()) Files.deleteIfExists(surplus.file);
        } catch (IOException e) {
            throw new StorageException(
                    "cannot read the anchors in " + parent + ", and so can't tell if the disk is a snapshot: " + e, e);
        }
        return anchors;
    }

    /** None where this user can't have kept any. */
    private List<Path> files() throws IOException {
        List<Path> files = new ArrayList<>();
        try {
            if (!FileChecks.isDirectory(parent)) return files;
            for (Path directory : ownDirectories()) files.addAll(FileTrees.list(directory));
        } catch (NoSuchFileException | AccessDeniedException e) {
            LOG.warn("This node finds no anchors, so it may not notice if its disk is a snapshot: {}", e.toString());
        }
        return files;
    }

    /** The lock is a shared one, so that two nodes which start at once do not hide their anchors from each other. */
    private static void look(Path file, List<Idle> found) throws IOException {
        if (!FileChecks.isRegularFile(file)) return;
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
    public synchronized Page put(String name, byte[] bytes, List<String> replaced) {
        var anchor = new OwnAnchor(name, new Page(ByteBuffer.wrap(bytes)), replaced);
        held.add(anchor);
        renew();
        if (keeper == null) {
            keeper = Executors.newSingleThreadScheduledExecutor(
                    Thread.ofPlatform().name("driftwood-anchors").daemon().factory());
            var _ = keeper.scheduleWithFixedDelay(this::renew, LOOK_EVERY_MS, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        }
        return anchor.page;
    }

    /** Writes each of this node's anchors that has no file. */
    synchronized void renew() {
        IOException failure = null;
        for (OwnAnchor anchor : held) {
            try {
                if (!anchor.isInPlace()) anchor.write();
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null && !isAnyMissing)
            LOG.warn(
                    "This node can't keep an anchor, so its next start may not notice a snapshot: {}",
                    failure.toString());
        isAnyMissing = failure != null;
    }

    /** Whether the last try to write one has failed. */
    public boolean isAnyMissing() {
        return isAnyMissing;
    }

    /** Makes this node's anchors idle, once its loops have ended. */
    public synchronized void release() {
        if (keeper != null) keeper.shutdown();
        keeper = null;
        renew();
        for (OwnAnchor anchor : held) if (anchor.file != null) close(anchor.file.channel);
        held.clear();
    }

    private void close(FileChannel channel) {
        try {
            channel.close();
        } catch (IOException e) {
            LOG.warn("Could not close an anchor in {}", parent, e);
        }
    }

    private static Object keyOf(Path file) throws IOException {
        return Objects.requireNonNull(Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS)
                .fileKey());
    }

    private final class OwnAnchor {
        final String name;
        final Page page;
        final List<String> replaced;

        @Nullable
        LockedFile file;

        OwnAnchor(String name, Page page, List<String> replaced) {
            this.name = name;
            this.page = page;
            this.replaced = replaced;
        }

        boolean isInPlace() throws IOException {
            try {
                return file != null
                        && isPrivate(Objects.requireNonNull(file.path.getParent()))
                        && file.key.equals(keyOf(file.path));
            } catch (NoSuchFileException deleted) {
                return false;
            }
        }

        void write() throws IOException {
            // A logout takes that too, if it is this user's.
            if (file != null) Files.createDirectories(parent, OwnerOnly.DIRECTORY);
            Path path = directory().resolve(name);
            Files.deleteIfExists(path);
            FileChannel channel = FileChannel.open(path, Set.of(CREATE_NEW, READ, WRITE), OwnerOnly.FILE);
            LockedFile former = file;
            try {
                var _ = channel.lock();
                Object key = keyOf(path);
                page.move(bytes -> {
                    // A store to a page that a full tmpfs can't provide would end the process, so it is written first.
                    Channels.newOutputStream(channel).write(bytes);
                    return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes.length);
                });
                file = new LockedFile(path, channel, key);
            } catch (IOException e) {
                close(channel);
                throw e;
            }
            if (former != null) {
                close(former.channel);
                LOG.warn(
                        "The anchor {} was deleted, and has been written again. One that is deleted while its node is stopped is lost."
                                + " See `anchors` in docs/operating/deploying.md",
                        former.path);
            }
            for (Path directory : ownDirectories())
                for (String old : replaced) Files.deleteIfExists(directory.resolve(old));
        }
    }
}
