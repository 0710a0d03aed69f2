package io.driftwood.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.resolver.dns.DnsNameResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks names up, on a thread of its own, which no look-up blocks. See journal/dns.md.
 *
 * <ol>
 *   <li>The hosts file is read.
 *   <li>If the name is not there, DNS is asked. Neither goes through the JVM, whose cache may keep an old address for ever.
 *   <li>If neither has ever known the name, the JVM is asked too, as soon as DNS has failed or is slow. It knows what they cannot,
 *       such as mDNS, a VPN's names, or a resolver of the application's. It blocks, so each name has another thread for that.
 * </ol>
 */
final class NameService {
    private static final int MAX_JVM_LOOK_UPS = 64;

    private final NameSources sources;
    private final SingleThreadIoEventLoop loop;
    private final ThreadPoolExecutor jvmThreads;
    private final Set<String> withJvm = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Thread thread;

    private final Set<String> knownWithoutJvm = ConcurrentHashMap.newKeySet();

    /** Only its own thread uses it. */
    private @Nullable DnsClient dns;

    sealed interface Outcome {}

    record Found(List<InetAddress> addresses) implements Outcome {}

    record NotFound(String why) implements Outcome {}

    NameService(NameSources sources) {
        this.sources = sources;
        ThreadFactory factory = new DefaultThreadFactory("driftwood-names", true);
        loop = new SingleThreadIoEventLoop(
                null, (ThreadFactory) work -> thread = factory.newThread(work), SocketKind.ioHandler());
        jvmThreads = new ThreadPoolExecutor(
                MAX_JVM_LOOK_UPS, MAX_JVM_LOOK_UPS, 1, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), factory);
        jvmThreads.allowCoreThreadTimeOut(true);
    }

    /**
     * @param unanswered how many look-ups of the name have had no outcome since the last that did
     * @param then is called on some other thread, and may be called twice
     */
    void lookUp(String name, int unanswered, Consumer<Outcome> then) {
        loop.execute(() -> {
            try {
                begin(name, unanswered, then);
            } catch (RuntimeException e) {
                failed(name, e.toString(), then);
            }
        });
    }

    private void begin(String name, int unanswered, Consumer<Outcome> then) {
        List<InetAddress> listed = sources.inHostsFile(name);
        if (!listed.isEmpty()) {
            found(name, listed, then);
            return;
        }
        ResolvConf conf = ResolvConf.read(sources.resolvConf());
        if (conf.servers().isEmpty()) {
            failed(name, "it is not in " + sources.hostsFile() + ", and there is no DNS server to ask", then);
            return;
        }
        var answer = dnsFor(conf).ask(name, unanswered);
        answer.addListener(done -> {
            if (answer.isSuccess()) found(name, answer.getNow(), then);
            else failed(name, whyNot(answer.cause(), conf), then);
        });
        if (unanswered > 0 && !knownWithoutJvm.contains(name)) askJvm(name, then, () -> {});
    }

    private DnsClient dnsFor(ResolvConf conf) {
        if (dns != null && dns.conf.isSameAs(conf)) return dns;
        if (dns != null) dns.close();
        dns = new DnsClient(loop, conf);
        return dns;
    }

    private static String whyNot(Throwable failure, ResolvConf conf) {
        List<String> servers = conf.servers().stream()
                .map(server -> server.getAddress().getHostAddress())
                .toList();
        boolean isOut = DnsNameResolver.isTransportOrTimeoutError(failure);
        return "DNS at " + String.join(", ", servers) + (isOut ? " does not answer" : " gives no address for it");
    }

    private void found(String name, List<InetAddress> addresses, Consumer<Outcome> then) {
        knownWithoutJvm.add(name);
        then.accept(new Found(List.copyOf(addresses)));
    }

    private void failed(String name, String why, Consumer<Outcome> then) {
        Runnable giveUp = () -> then.accept(new NotFound(why));
        if (knownWithoutJvm.contains(name)) giveUp.run();
        else askJvm(name, then, giveUp);
    }

    /** If the JVM is being asked for the name already, that look-up's outcome will do. */
    private void askJvm(String name, Consumer<Outcome> then, Runnable ifUnknown) {
        if (jvmThreads.isShutdown() || !withJvm.add(name)) return;
        jvmThreads.execute(() -> {
            List<InetAddress> addresses;
            try {
                addresses = sources.jvm().apply(name);
            } finally {
                withJvm.remove(name);
            }
            if (addresses.isEmpty()) ifUnknown.run();
            else if (!knownWithoutJvm.contains(name)) then.accept(new Found(addresses));
        });
    }

    /** A thread that is inside the JVM's resolver cannot be stopped, and ends when that returns. */
    void close() {
        loop.execute(() -> {
            jvmThreads.shutdownNow();
            if (dns != null) dns.close();
        });
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        Thread started = thread;
        if (started != null) Threads.awaitEnd(started);
    }
}
