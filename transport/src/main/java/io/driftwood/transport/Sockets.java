package io.driftwood.transport;

import io.driftwood.wire.Reader;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop's connections, and the buffers that they share. Only the loop's thread touches it. */
final class Sockets {
    static final long SWEEP_NS = 250_000_000;
    static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 << 10, 1 << 20);
    private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
    private static final int CONNECT_TIMEOUT_MS = 900;
    private static final int MAX_CONNECTIONS = 20_000;
    private static final long COMPLAINT_GAP_NS = 5_000_000_000L;
    private static final boolean EPOLL = Epoll.isAvailable();
    /** Arenas grow by 1 MiB, which keeps an idle node small. */
    private static final ByteBufAllocator POOL = new PooledByteBufAllocator(true, 2, 4, 8192, 7, 256, 64, false);

    final EventLoop loop;
    final Hello hello;
    final Credentials credentials;
    final ByteBufAllocator allocator = POOL;
    final Traffic.TrafficCounters counters = new Traffic.TrafficCounters();
    final Set<TcpConnection> connections = new HashSet<>();
    final ConnectionDeduper deduper;
    final DeferredSocketOps deferred = new DeferredSocketOps(System::nanoTime);
    final byte[] scratch = new byte[ReadBudget.READ_BYTES];
    final Reader reader = new Reader();
    /** For DNS and the arithmetic of TLS handshakes. A link has at most one task here. */
    final ThreadPoolExecutor helpers = new ThreadPoolExecutor(
            4, 4, 5, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new DefaultThreadFactory("driftwood-dial", true));

    long queuedBytes;
    long writingNs;
    private final IoEventLoop io;
    private final ReadBudget budget = new ReadBudget(POOL);
    private final ArrayDeque<SocketLink> attention = new ArrayDeque<>();
    private long complainedNs = System.nanoTime() - COMPLAINT_GAP_NS;

    Sockets(EventLoop loop, IoEventLoop io, Hello hello, Credentials credentials) {
        this.loop = loop;
        this.io = io;
        this.hello = hello;
        this.credentials = credentials;
        deduper = new ConnectionDeduper(hello);
        helpers.allowCoreThreadTimeOut(true);
    }

    static IoHandlerFactory ioHandler() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    ChannelFuture bind(InetSocketAddress address) {
        return new ServerBootstrap()
                .group(io)
                .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, 4096)
                .childHandler(initializer(null))
                .bind(address);
    }

    void dial(DialedLink link, InetSocketAddress address) {
        ChannelFuture attempt = new Bootstrap()
                .group(io)
                .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(initializer(link))
                .connect(address);
        // With no file descriptor left there is no channel, and so no TcpConnection to report the failure.
        if (attempt.cause() != null && !(attempt.channel() instanceof SocketChannel)) {
            complain("cannot open a socket: " + attempt.cause());
            link.closed();
        }
    }

    private ChannelInitializer<Channel> initializer(@Nullable DialedLink dialer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                SslContext tls = dialer == null ? credentials.accepting : credentials.dialing;
                var connection = new TcpConnection(Sockets.this, channel, dialer);
                connections.add(connection);
                channel.config()
                        .setAllocator(allocator)
                        .setRecvByteBufAllocator(budget.allocator(tls != null))
                        .setWriteBufferWaterMark(WATER_MARK);
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                if (tls != null)
                    channel.pipeline().addLast(dialer == null ? new TlsDetector(() -> handler(tls)) : handler(tls));
                channel.pipeline().addLast(connection);
                if (dialer == null && connections.size() > MAX_CONNECTIONS) connection.close();
            }
        };
    }

    private SslHandler handler(SslContext tls) {
        SslHandler handler = tls.newHandler(allocator, helpers);
        handler.setHandshakeTimeoutMillis(0); // TcpConnection.sweep has the deadline
        handler.setCloseNotifyFlushTimeoutMillis(100);
        return handler;
    }

    /** Counts a read, and returns the time. */
    long beginRead(int bytes) {
        counters.packetsReceived++;
        counters.bytesReceived += bytes;
        budget.spend(bytes);
        return loop.beginTurn();
    }

    void attend(SocketLink link) {
        attention.add(link);
    }

    boolean needsAttention() {
        return !attention.isEmpty() || !deferred.isEmpty();
    }

    /** One write for each link. A link that asks again meanwhile waits for the next turn. */
    void endTurn() {
        budget.newTurn();
        if (attention.isEmpty()) return;
        writingNs = System.nanoTime();
        for (int left = attention.size(); left > 0; left--) attention.remove().endTurn();
    }

    void sweep() {
        for (TcpConnection connection : connections.toArray(new TcpConnection[0])) connection.sweep();
    }

    /** Logs what a peer did wrong, but not so often that a peer could fill the disk. */
    void complain(String what) {
        long nowNs = System.nanoTime();
        if (nowNs - complainedNs < COMPLAINT_GAP_NS) return;
        complainedNs = nowNs;
        LOG.warn("{}", what);
    }

    void close() {
        for (TcpConnection connection : connections.toArray(new TcpConnection[0])) connection.close();
        helpers.shutdownNow();
        budget.close();
    }
}
