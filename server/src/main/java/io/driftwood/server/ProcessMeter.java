package io.driftwood.server;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import io.driftwood.node.AnchorStore;
import io.driftwood.node.HostProcess;
import io.driftwood.platform.MemoryBudget;
import io.driftwood.server.jvm.Safepoints;
import io.driftwood.transport.EventLoop;
import io.driftwood.transport.Traffic;
import io.driftwood.wire.Build;
import io.driftwood.wire.HostWarning;
import io.driftwood.wire.ProcessStats;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What this process has used, what it has found on its machine, and the way to its restart. */
final class ProcessMeter implements HostProcess {
    private static final Path STATUS = Path.of("/proc/self/status");
    private static final long RESIDENT_EVERY_NS = 1_000_000_000;

    private final EventLoop loop;
    private final LoopThreads loops;
    private final MemoryBudget budget;
    private final Supplier<List<HostWarning>> warnings;
    private final Consumer<Restart> restart;
    private final AnchorStore anchors;
    private final boolean isOnCopy;
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final Safepoints safepoints = new Safepoints();
    private volatile long residentBytes = readResidentBytes();
    private long residentAtNs = System.nanoTime();
    private boolean isReading;

    ProcessMeter(
            EventLoop loop,
            LoopThreads loops,
            MemoryBudget budget,
            Supplier<List<HostWarning>> warnings,
            Consumer<Restart> restart,
            AnchorStore anchors,
            boolean isOnCopy) {
        this.anchors = anchors;
        this.isOnCopy = isOnCopy;
        this.warnings = warnings;
        this.restart = restart;
        this.loops = loops;
        this.budget = budget;
        this.loop = loop;
        loop.afterEachTurn(safepoints::look).cpuClock(new CpuClock()::at);
    }

    @Override
    public String version() {
        return Build.VERSION;
    }

    @Override
    public MemoryBudget budget() {
        return budget;
    }

    @Override
    public ProcessStats stats() {
        if (!isReading && System.nanoTime() - residentAtNs >= RESIDENT_EVERY_NS) {
            isReading = true;
            residentAtNs = System.nanoTime();
            // Too seldom ever to be compiled, and so too slow for the loop.
            loop.offload(() -> residentBytes = readResidentBytes(), () -> isReading = false);
        }
        Traffic traffic = loops.traffic();
        long bufferBytes = 0;
        long bufferLimitBytes = 0;
        long bufferRefusals = 0;
        for (MemoryBudget.Usage share : budget.usage()) {
            bufferBytes += share.bytes();
            bufferLimitBytes += share.limitBytes();
            bufferRefusals += share.refusals();
        }
        return new ProcessStats(
                Math.max(0, system.getProcessCpuTime()),
                residentBytes,
                traffic.packetsSent(),
                traffic.packetsReceived(),
                traffic.bytesSent(),
                traffic.bytesReceived(),
                safepoints.longestPauseNs(),
                traffic.longestTurnNs(),
                safepoints.recentPauseNs(System.nanoTime()),
                traffic.recentTurnNs(),
                bufferBytes,
                bufferLimitBytes,
                bufferRefusals,
                Math.max(0, threads.getTotalThreadAllocatedBytes()),
                loops.writes(),
                warnings.get());
    }

    private static long readResidentBytes() {
        try {
            String status = Files.readString(STATUS, StandardCharsets.ISO_8859_1);
            int at = status.indexOf("VmRSS:");
            if (at < 0) return 0;
            return Long.parseLong(
                            status.substring(at + 6, status.indexOf("kB", at)).strip())
                    << 10;
        } catch (IOException e) {
            return 0;
        }
    }

    @Override
    public void restart(Restart how) {
        restart.accept(how);
    }

    @Override
    public AnchorStore anchors() {
        return anchors;
    }

    @Override
    public boolean isOnCopy() {
        return isOnCopy;
    }

    @Override
    public AddedLoop addLoop() {
        return loops.add();
    }
}
