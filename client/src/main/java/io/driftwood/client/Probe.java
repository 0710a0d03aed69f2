package io.driftwood.client;

import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;

/** Scratch: events of a planner, in a mapped file. */
public final class Probe {
    private static final LongBuffer B = open();
    private static LongBuffer open() {
        String dir = System.getenv("PROBE");
        if (dir == null) return null;
        try (var f = FileChannel.open(Path.of(dir, "p" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return f.map(FileChannel.MapMode.READ_WRITE, 0, 200 << 20).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        } catch (java.io.IOException e) { throw new RuntimeException(e); }
    }
    public static int variant() { return (int) (System.nanoTime() / 230_000_000 % 5); }
    public static synchronized void at(int kind, long id, long extra) {
        if (B != null && B.remaining() > 4) B.put(kind).put(id).put(extra).put(System.nanoTime());
    }
}
