package io.driftwood.platform;

import java.nio.file.*;
import java.util.*;

public final class Sw {
    static final int SLOT = 80;
    public static volatile int bits = 1;
    static int variant;
    static int[] plan = {1};
    static long[][] hist = new long[32][2000];
    static long[][] sums = new long[32][32];
    public static boolean on(int b) { return (bits & b) != 0; }
    static int variantAt(long ms) {
        long slot = ms / SLOT; int n = plan.length;
        long h = (slot / n) * 0x9E3779B97F4A7C15L;
        int at = (int) ((slot + (h >>> 40)) % n);
        return (h & (1L << 33)) == 0 ? at : n - 1 - at;
    }
    public static void add(int id, long v) { sums[variant][2 * id]++; sums[variant][2 * id + 1] += v; }
    public static void latency(long us) {
        long ms = System.currentTimeMillis() - us / 1000;
        if (ms % SLOT >= 12 && ms % SLOT < SLOT - 8) hist[variantAt(ms)][(int) Math.min(1999, us / 20)]++;
    }
    static {
        String f = System.getenv("SW_FILE");
        if (f != null) {
            Thread t = new Thread(() -> { String phase = ""; while (true) { try {
                Thread.sleep(SLOT - System.currentTimeMillis() % SLOT);
                String now = Files.readString(Path.of(f)).trim();
                if (!now.isEmpty() && !now.equals(phase)) {
                    long[][] h = hist, s = sums; String was = phase; int n = plan.length;
                    hist = new long[32][2000]; sums = new long[32][32];
                    plan = Arrays.stream(now.split(":")[1].split(",")).mapToInt(Integer::parseInt).toArray();
                    phase = now;
                    if (was.contains(",")) Files.writeString(Path.of(f + ".d", was + "_" + ProcessHandle.current().pid()),
                        "[" + Arrays.deepToString(Arrays.copyOf(h, n)) + "," + Arrays.deepToString(Arrays.copyOf(s, n)) + "]");
                }
                variant = variantAt(System.currentTimeMillis() + 1);
                bits = plan[variant];
                if (variant >= 0) sums[variant][30]++;
            } catch (Exception e) {} } });
            t.setDaemon(true); t.start();
        }
    }
}
