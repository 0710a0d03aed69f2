package io.driftwood.admin.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** How much memory this process can use: the machine's, or less in a container or under systemd. */
public final class MachineMemory {
    /** Past the first the kernel throttles a process, so that a node would stall for seconds. Past the second it kills it. */
    private static final List<String> LIMITS = List.of("memory.high", "memory.max");

    private static final String UNIFIED_HIERARCHY = "0::/";

    private MachineMemory() {}

    /** The JDK knows the hard limit of the process's own control group, but not the throttle, nor those of the groups above. */
    public static long bytes() {
        long known =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.min(known, lowestLimit(Path.of("/proc/self/cgroup"), Path.of("/sys/fs/cgroup")));
    }

    static long lowestLimit(Path memberships, Path root) {
        long lowest = Long.MAX_VALUE;
        for (String membership : linesOf(memberships)) {
            if (!membership.startsWith(UNIFIED_HIERARCHY)) continue;
            Path own = root.resolve(membership.substring(UNIFIED_HIERARCHY.length()));
            for (Path group = own; group != null && group.startsWith(root); group = group.getParent())
                for (String limit : LIMITS)
                    for (String value : linesOf(group.resolve(limit)))
                        if (!value.equals("max")) lowest = Math.min(lowest, Long.parseLong(value));
        }
        return lowest;
    }

    /** A group has these files only if its parent has given it the memory controller. */
    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (NoSuchFileException | AccessDeniedException e) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
