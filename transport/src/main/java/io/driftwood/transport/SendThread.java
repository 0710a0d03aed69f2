package io.driftwood.transport;

import io.netty.channel.Channel;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.IovArray;
import io.netty.channel.unix.UnixChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes a busy loop's writes to its sockets, on another core. They are a fifth of such a loop's time, and all of it in the kernel
 * (journal/node-cost.md).
 *
 * <ol>
 *   <li>After a long turn the loop <em>lends</em> each connection's bytes, in a {@link LentWrite}, and wakes this thread once.
 *   <li>The thread makes one write for each, which never blocks.
 *   <li>After its next turn, or before it sleeps, the loop takes them all back. Whatever has not been written goes the usual way.
 * </ol>
 *
 * <p>So the loop never waits for the thread, and a thread that has lost its core holds up only the write that it had begun.
 */
final class SendThread {
    /** So many connections may have a second descriptor. The loop writes to any others itself. */
    static final int MAX_CONNECTIONS = 64;

    private final IntUnaryOperator duplicator;
    private final Runnable wakeLoop;
    private final Thread thread = new Thread(this::run, "driftwood-send");

    private volatile LentWrite[] all = {};
    private volatile boolean isClosed;

    /** Those that the loop has yet to take back. */
    private final List<LentWrite> lent = new ArrayList<>();

    /** @param duplicator gives a new descriptor for the same socket, or -1 */
    SendThread(IntUnaryOperator duplicator, Runnable wakeLoop) {
        this.duplicator = duplicator;
        this.wakeLoop = wakeLoop;
        thread.setDaemon(true);
        thread.start();
    }

    /** Null if this channel's writes can't be lent. */
    @Nullable
    LentWrite attach(Channel channel) {
        if (all.length == MAX_CONNECTIONS || !(channel instanceof UnixChannel unix) || !channel.isActive()) return null;
        // Netty closes its own without warning, and by the time of the write that number could be a file of the log.
        int fd = duplicator.applyAsInt(unix.fd().intValue());
        if (fd < 0) return null;
        var write = new LentWrite(new FileDescriptor(fd));
        channel.pipeline().addFirst(write);
        LentWrite[] more = Arrays.copyOf(all, all.length + 1);
        more[more.length - 1] = write;
        all = more;
        return write;
    }

    /** Its connection is closing. */
    void detach(LentWrite write) {
        all = Arrays.stream(all).filter(other -> other != write).toArray(LentWrite[]::new);
        write.end();
    }

    void lend(LentWrite write) {
        if (write.lend()) lent.add(write);
    }

    /** After the last of a turn's writes has been lent. */
    void wake() {
        if (lent.isEmpty()) return;
        LockSupport.unpark(thread);
    }

    boolean hasAny() {
        return !lent.isEmpty();
    }

    /** Takes back all but a write that is under way. */
    void takeBack() {
        int kept = 0;
        for (int i = 0; i < lent.size(); i++) if (!lent.get(i).takeBack()) lent.set(kept++, lent.get(i));
        while (lent.size() > kept) lent.remove(lent.size() - 1);
    }

    private void run() {
        IovArray vector = new IovArray();
        for (; !isClosed; LockSupport.park(this)) {
            for (LentWrite write : all) if (write.send(vector)) wakeLoop.run();
        }
        vector.release();
    }

    /** Call it before the connections are closed, so that their last frames leave. */
    void close() {
        isClosed = true;
        LockSupport.unpark(thread);
        Threads.awaitEnd(thread);
        takeBack();
    }
}
