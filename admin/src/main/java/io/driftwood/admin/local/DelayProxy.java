package io.driftwood.admin.local;

import io.driftwood.transport.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A process that answers at one node's advertised address, and passes on each byte, either way, a fixed time after it
 * came. Every connection has a node at its accepting end, so it is delayed exactly once. It needs no privileges.
 *
 * <p>It uses epoll, since the JDK's selector rounds each wait up to a whole millisecond.
 */
public final class DelayProxy {
    /** What one direction of a connection may hold, as TCP's window would. */
    private static final int MAX_HELD_BYTES = 4 << 20;

    /** Its young generation is small enough to be collected in a fraction of a millisecond. */
    private static final List<String> JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            "-Dio.netty.jfr.enabled=false",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-XX:MaxDirectMemorySize=1g",
            "-Xmn16m",
            "-Xmx64m");

    private DelayProxy() {}

    static List<String> command(String advertised, String real, Duration delay) {
        return LocalProcess.java(
                JVM_OPTIONS, DelayProxy.class.getName(), advertised, real, Long.toString(delay.toNanos()));
    }

    /** The arguments are the address to answer at, the node's real one, and the delay in nanoseconds. */
    public static void main(String[] args) throws InterruptedException {
        Address advertised = Address.parse(args[0]);
        Address real = Address.parse(args[1]);
        long delayNs = Long.parseLong(args[2]);
        ChannelFuture bound = new ServerBootstrap()
                .group(new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()))
                .channel(EpollServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        connect(caller, real, delayNs);
                    }
                })
                .bind(advertised.host(), advertised.port())
                .await();
        if (bound.isSuccess()) return;
        System.err.println("cannot listen on " + advertised + ": " + bound.cause());
        System.exit(1);
    }

    private static void connect(Channel caller, Address real, long delayNs) {
        ChannelFuture node = new Bootstrap()
                .group(caller.eventLoop())
                .channel(EpollSocketChannel.class)
                .handler(new DelayLine(caller, delayNs))
                .connect(real.host(), real.port());
        caller.pipeline().addLast(new DelayLine(node.channel(), delayNs));
        var _ = node.addListener(_ -> {
            if (node.isSuccess()) caller.config().setAutoRead(true);
            else hangUp(caller);
        });
    }

    private static void hangUp(Channel channel) {
        var _ = channel.close();
    }

    /** One direction of a connection. The loop runs timers in the order of their times, so the bytes keep theirs. */
    private static final class DelayLine extends ChannelInboundHandlerAdapter {
        private final Channel sink;
        private final long delayNs;
        private int heldBytes;

        DelayLine(Channel sink, long delayNs) {
            this.sink = sink;
            this.delayNs = delayNs;
        }

        @Override
        public void channelRead(ChannelHandlerContext source, Object bytes) {
            int length = ((ByteBuf) bytes).readableBytes();
            hold(source, length);
            later(() -> {
                var _ = sink.writeAndFlush(bytes).addListener(_ -> hold(source, -length));
            });
        }

        private void hold(ChannelHandlerContext source, int moreBytes) {
            heldBytes += moreBytes;
            source.channel().config().setAutoRead(heldBytes < MAX_HELD_BYTES);
        }

        @Override
        public void channelInactive(ChannelHandlerContext source) {
            later(() -> {
                var _ = sink.writeAndFlush(sink.alloc().buffer(0)).addListener(_ -> hangUp(sink));
            });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext source, Throwable reset) {
            hangUp(source.channel());
        }

        private void later(Runnable task) {
            var _ = sink.eventLoop().schedule(task, delayNs, TimeUnit.NANOSECONDS);
        }
    }
}
