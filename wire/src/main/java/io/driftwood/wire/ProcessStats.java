package io.driftwood.wire;

import java.util.List;

/**
 * What a node's process has used since it started. "Recent" is the longest of the last few seconds. The JVM's pauses are
 * {@link #UNKNOWN} if they can't be seen, and whatever else its host does not measure is 0.
 *
 * @param bufferBytes what it holds for its peers now, of its memory budget
 * @param bufferRefusals how often it has dropped or refused something to keep within that budget
 */
public record ProcessStats(
        long cpuNs,
        long residentBytes,
        long packetsSent,
        long packetsReceived,
        long bytesSent,
        long bytesReceived,
        long longestJvmPauseNs,
        long longestTurnNs,
        long recentJvmPauseNs,
        long recentTurnNs,
        long bufferBytes,
        long bufferLimitBytes,
        long bufferRefusals,
        long javaAllocatedBytes,
        DiskWrites diskWrites,
        List<HostWarning> warnings) {
    public static final long UNKNOWN = -1;
    public static final ProcessStats NONE =
            new ProcessStats(0, 0, 0, 0, 0, 0, UNKNOWN, 0, UNKNOWN, 0, 0, 0, 0, 0, DiskWrites.NONE, List.of());

    public void write(Writer out) {
        out.i64(cpuNs).i64(residentBytes).i64(packetsSent).i64(packetsReceived);
        out.i64(bytesSent)
                .i64(bytesReceived)
                .i64(longestJvmPauseNs)
                .i64(longestTurnNs)
                .i64(recentJvmPauseNs)
                .i64(recentTurnNs);
        out.i64(bufferBytes).i64(bufferLimitBytes).i64(bufferRefusals).i64(javaAllocatedBytes);
        diskWrites.write(out);
        out.list(warnings, HostWarning::write);
    }

    public static ProcessStats read(Reader in) {
        return new ProcessStats(
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                in.i64(),
                DiskWrites.read(in),
                in.list(HostWarning::read));
    }
}
