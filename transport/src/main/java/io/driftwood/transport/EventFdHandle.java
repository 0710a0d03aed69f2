package io.driftwood.transport;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;

/** An eventfd among a loop's sockets, so that the kernel can end the loop's sleep when other work of the loop's is done. */
final class EventFdHandle implements EpollIoHandle {
    private final FileDescriptor fd;
    private final LoopCallbacks loop;
    private final Runnable task;

    private EventFdHandle(int eventFd, LoopCallbacks loop, Runnable task) {
        fd = new FileDescriptor(eventFd);
        this.loop = loop;
        this.task = task;
    }

    /** False if the loop sleeps in the JDK's selector, which takes only the JDK's channels. */
    static boolean register(MovableIoLoop io, int eventFd, LoopCallbacks loop, Runnable task) {
        if (!io.isCompatible(EventFdHandle.class)) return false;
        // Each signal is an edge of its own, so the count never has to be read.
        io.register(new EventFdHandle(eventFd, loop, task))
                .syncUninterruptibly()
                .getNow()
                .submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
        return true;
    }

    @Override
    public FileDescriptor fd() {
        return fd;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
        loop.beginTurn();
        try {
            task.run();
        } catch (Throwable e) {
            // Netty would only log it, and go on.
            loop.fail(e);
        }
    }

    /** The descriptor belongs to whoever made it. */
    @Override
    public void close() {}
}
