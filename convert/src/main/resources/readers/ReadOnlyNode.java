package io.driftwood.shard;

import io.driftwood.platform.Loop;
import io.driftwood.storage.Disk;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A disk that can only be read, and a loop that runs only what is due at once. A write never completes, so whatever a release's
 * storage mends as it opens stays in its memory. Both are proxies, since each release has added methods to their interfaces.
 */
final class ReadOnlyNode {
    /** What the operator is told, as it stands. */
    static final class Refusal extends RuntimeException {
        Refusal(String why) {
            super(why);
        }
    }

    /** The converter's own, which keeps nodes off the directory. */
    private static final String GUARD = "record-unfinished-conversion.0";

    final Path directory;
    final Disk disk = proxy(Disk.class, this::onDisk);
    final Loop loop = proxy(Loop.class, this::onLoop);

    private final int blockBytes;
    private final ArrayDeque<Runnable> due = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);

    ReadOnlyNode(Path directory, int blockBytes) {
        this.directory = directory;
        this.blockBytes = blockBytes;
    }

    static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    static Object field(Object owner, String name) throws ReflectiveOperationException {
        var field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** Runs the loop until there is a result, or returns null once nothing is left to run. */
    <T> T await(Supplier<T> result) {
        T found = result.get();
        for (; found == null && !due.isEmpty(); found = result.get())
            due.remove().run();
        return found;
    }

    private Object onLoop(Object self, Method method, Object[] arguments) throws Throwable {
        switch (method.getName()) {
            case "nanoTime":
                return 0L;
            case "random":
                return random;
            case "schedule":
                if ((long) arguments[0] == 0) due.add((Runnable) arguments[1]);
                return null;
            default:
                return InvocationHandler.invokeDefault(self, method, arguments);
        }
    }

    private Object onDisk(Object self, Method method, Object[] arguments) throws ReflectiveOperationException {
        try {
            switch (method.getName()) {
                case "blockBytes":
                    return blockBytes;
                case "allocate":
                    return ByteBuffer.allocate((int) arguments[0]).order(ByteOrder.LITTLE_ENDIAN);
                case "list":
                    return list();
                case "size":
                    return Files.size(directory.resolve((String) arguments[0]));
                case "spaceNow":
                    return method.getReturnType().getField("UNLIMITED").get(null);
                case "read", "readNow":
                    read((String) arguments[0], (long) arguments[1], (ByteBuffer) arguments[2]);
                    if (arguments.length > 3) due.add(() -> ((Disk.Completion) arguments[3]).completed(null));
                    return null;
                default:
                    return null;
            }
        } catch (IOException e) {
            throw new Refusal("it can't be read: " + e);
        }
    }

    private List<String> list() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("(log|checkpoint|record)-.*") && !name.equals(GUARD))
                    .sorted()
                    .toList();
        }
    }

    /** Past the end of the file there are zeros. */
    private void read(String file, long offset, ByteBuffer into) throws IOException {
        ByteBuffer view = into.duplicate().position(0);
        try (FileChannel channel = FileChannel.open(directory.resolve(file))) {
            while (view.hasRemaining() && channel.read(view, offset + view.position()) > 0) {}
        }
        while (view.hasRemaining()) view.put((byte) 0);
    }
}
