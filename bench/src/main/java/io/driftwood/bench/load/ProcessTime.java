package io.driftwood.bench.load;

import java.time.Duration;

/** What the operating system has charged to a process. */
public final class ProcessTime {
    private ProcessTime() {}

    public static double cpuS(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }
}
