package io.driftwood.torture.machine;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One node's disk. With the right to mount, it is a file system of its own on a loop device, which can be stalled,
 * filled, and made to lose its unsynced writes. Otherwise it is a plain directory.
 */
public final class NodeDisk implements AutoCloseable {
    private static final String SIZE = "3G";

    private final Path home;
    private final Path image;
    private final Path mountPoint;
    private final Path oldCopy;
    private final boolean mounted;
    private volatile boolean spoilt;

    NodeDisk(Path home, boolean tryToMount) {
        this.home = home;
        image = home.resolve("disk.img");
        mountPoint = Os.makeDirectory(home.resolve("disk"));
        oldCopy = home.resolve("old-data");
        mounted = tryToMount
                && Os.succeeds("truncate", "-s", SIZE, image)
                && Os.succeeds("mkfs.ext4", "-q", "-m0", "-N", "20000", "-J", "size=16", image)
                && Os.succeeds("mount", "-o", "loop,noinit_itable", image, mountPoint);
    }

    public boolean isMounted() {
        return mounted;
    }

    Path data() {
        return mountPoint.resolve("data");
    }

    /** A file on this disk that is none of the node's. */
    Path scratch() {
        return mountPoint.resolve("scratch");
    }

    /** The node's directory, and all that is in it. */
    List<Path> files() {
        try (Stream<Path> all = Files.list(Os.makeDirectory(data()))) {
            return Stream.concat(Stream.of(data()), all).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether it has been erased, damaged or changed for an old copy, since it was last {@link #madeGood}. */
    public boolean isSpoilt() {
        return spoilt;
    }

    public void madeGood() {
        spoilt = false;
    }

    /** This and the next six are for a node that is not running. */
    public void erase() {
        spoilt = true;
        Os.delete(data());
    }

    public void keepCopy() {
        Os.delete(oldCopy);
        Os.run("cp", "-a", Os.makeDirectory(data()), oldCopy);
    }

    public void restoreCopy() {
        spoilt = true;
        replaceWith(oldCopy);
        Os.delete(oldCopy);
    }

    /** Changes places with the copy, so that to do it twice loses nothing. */
    public void swapWithCopy() {
        Path takenOut = home.resolve("taken-out");
        Os.run("cp", "-a", data(), takenOut);
        replaceWith(oldCopy);
        Os.delete(oldCopy);
        Os.run("mv", takenOut, oldCopy);
    }

    void replaceWith(Path copy) {
        Os.delete(data());
        Os.run("cp", "-a", copy, data());
        Os.run("sync", "-f", data());
    }

    /** Says what it did. */
    public List<String> damage(SplittableRandom random) {
        spoilt = true;
        List<String> done = FileCorruptor.inflict(Os.makeDirectory(data()), random);
        Os.run("sync", "-f", data());
        return done;
    }

    public void losePower() {
        Os.dropUnsyncedWrites(mountPoint);
        Os.run("umount", mountPoint);
        // A mount namespace that was made meanwhile has a copy of the mount, which would keep the dead file system in
        // memory. Removing the mount point takes it from them all.
        Os.delete(mountPoint);
        Os.run("mount", "-o", "loop,noinit_itable", image, Os.makeDirectory(mountPoint));
        Os.run("touch", mountPoint);
    }

    /** Every write waits until {@link #thaw}. */
    public void freeze() {
        Os.run("fsfreeze", "--freeze", mountPoint);
    }

    /** Does nothing unless it is frozen. */
    public void thaw() {
        if (mounted) Os.succeeds("fsfreeze", "--unfreeze", mountPoint);
    }

    /** Takes whatever space is free. The command fails when that runs out, and keeps what it took. */
    void fill() {
        Os.succeeds("fallocate", "-l", SIZE, mountPoint.resolve("filler"));
    }

    void makeRoom() {
        Os.delete(mountPoint.resolve("filler"));
    }

    /** Leaves the node's data in a plain directory, for a post-mortem. */
    void salvage(Path to) {
        if (Files.exists(data())) Os.succeeds("cp", "-a", data(), to);
    }

    @Override
    public void close() {
        thaw();
        if (mounted) Os.succeeds("umount", "--lazy", mountPoint);
        Os.delete(home);
    }
}
