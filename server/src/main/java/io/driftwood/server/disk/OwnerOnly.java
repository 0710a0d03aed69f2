package io.driftwood.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Permissions that keep other users from the heap's data and the cluster's secrets. They are given when a file is made,
 * since whoever opened it before a later change could go on reading.
 */
public final class OwnerOnly {
    public static final FileAttribute<Set<PosixFilePermission>> FILE = attribute("rw-------");
    public static final FileAttribute<Set<PosixFilePermission>> DIRECTORY = attribute("rwx------");

    private static final Logger LOG = LoggerFactory.getLogger(OwnerOnly.class);

    private OwnerOnly() {}

    /**
     * Takes away what others may do with something that exists already. Only its owner can, and a mounted volume often
     * belongs to root, so a failure is a warning: the files that are made in it are still private.
     */
    static void restrict(Path path) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
            if (permissions.retainAll(DIRECTORY.value())) Files.setPosixFilePermissions(path, permissions);
        } catch (IOException e) {
            LOG.warn("{} is open to other users, and this node cannot change that: {}", path, e.toString());
        }
    }

    private static FileAttribute<Set<PosixFilePermission>> attribute(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }
}
